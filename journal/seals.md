# What a seal is bound to

Decided by argument.

## The problem

A seal has to catch a stranger's page that is intact, so it must be bound to the prompt. It has to be
made when the page is computed, or it blesses whatever the memory holds later. And a prefix cache shares
pages between prompts, so it cannot depend on anything after the page.

## Options

1. *Bind it to the ticket.* A cached page would have to be sealed again for every transfer, at send time.
2. *Have the gateway compute the pages' checksums.* It would have to run the model, and with 64 KiB
   pages that is megabytes a request.
3. *Bind it to a hash chain over the prompt's token ids*, one link a page, starting from the tenant.

We took the third, and call a link the page's *origin*. The seal is the origin and a checksum of bytes,
position and origin. The gateway sends decode one digest of all the origins, which says nothing about the
tokens. The chain uses BLAKE3, one compression a page, so that an origin can also be the cache's key.

Decode keeps each page's checksum in its own memory after the first check. If later reads trusted the
seal in the pool, a well-sealed page that landed afterwards would pass.

A broken seal ends the request with `integrity`. Starting again elsewhere would nearly always work, and
would hide a broken fence.
