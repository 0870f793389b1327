# Kept HTTP/2 connections used up a tenant's memory

**Who found it.** An independent check of the gateway's HTTP, at 0e5492c2.

**How it showed.** Fifty kept connections each carried one burst of 2,000 requests. From then on an idle gateway gave that tenant `busy`, on any connection.

**Cause.** h2's tables never shrink, so a tenant pays 1.5 KB for each stream of a connection's busiest moment, until that connection ends. Nothing ended it.

**Fix.** Every 2 s, a connection whose tables have grown compares them with its most streams in that time. If over half was unused, and an eighth of the pool is leased, it is wound up.
That is a third of one tenant's limit, so it comes before any refusal. Entries that refused or reset streams have left count too, and so does the small account of requests with no key.

| Other option | Why not |
|---|---|
| Wind up every connection with over some size unused | A thousand connections with bursts of 100 do the same harm. A size that is small enough for them would renew a proxy's connections all day |
| Count unused entries as idle memory | One running answer makes a connection not idle. And an idle one is closed with no GOAWAY |

**Test.** `past_bursts_keep_little_memory_however_they_were_spread` has a few large bursts, and many small ones. It fails without the fix.
`no_connection_is_wound_up_while_memory_is_plentiful` has the other side.

**Cost.** On a busy gateway, a client whose streams fall by half opens a new connection. The memory comes back only when the old one's last answer ends.
