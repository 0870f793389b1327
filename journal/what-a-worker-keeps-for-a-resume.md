# What a worker keeps for a resume

## The problem

A stream that leaves the batch is parked: its log and the list of its pages are kept, in case its gateway dies. At first all of
them shared one queue of 32 MiB, for 35 s. An independent check broke both numbers.

- 500 one-token requests with a cached prompt of 100,000 tokens left 100 KB of page list each, and pushed out another tenant's logs. All 8
  of its resumes were generated again, and got 503 after 5 s (`tools/audit/run flushed-logs`).
- The 35 s ran from the answer's end. But a client may leave a complete answer unread for 30 s, and has 30 s more from its gateway's
  death (`tools/audit/run late-reader`).

## Options

Only the ones in bold were built (4ca1ba9). Both parts of the audit now pass.

| For the memory | |
|---|---|
| One budget, and page lists go before any log | A flood of logs would take every tenant's lists, and each resume would need a prefill. |
| A quota for each tenant | It wastes the room when there is one tenant, and bounds nothing when there are many. |
| **A budget for logs and one for lists, each with longest queue drop** | A tenant loses something only when no other has more. |

| For the time | |
|---|---|
| Start it again when the gateway's link ends | A frozen gateway is missed late, and the records would no longer expire in order. |
| **65 s** | It keeps nearly twice as many, within the same bounds. |

## Limits

- A tenant's own flood pushes out its own oldest logs. So does honest traffic that parks more than 32 MiB in 30 s, as the `instant` profile can.
- A client that keeps reading slowly, and is over 35 s behind the end of its answer when its gateway dies, has less than 30 s.
