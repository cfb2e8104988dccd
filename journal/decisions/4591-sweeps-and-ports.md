# 4591: A child sweeps before it is split, and a folder keeps its port

## Rows outlived their bound during a large split

With `expire_after=4`, rows lived 25 to 28 s during a split of 2 shards into 256 or 512, where the bound is 18.5 s. A child deletes nothing for 12 s, since workers that waited at its parent have yet to find it.
It handed its rows on before that was over, and its own child began anew.

| Option | Verdict |
|---|---|
| The child inherits the end of its parent's wait | Rows could expire early: a worker that is turned away at this seal has its own 12 s |
| The child inherits since when pushes have waited | Whoever arrives during a wait must be taken to have waited from its start, so that time never advances along a chain of splits |
| The child inherits each waiting session | Exact, but it needs new bytes in the heritage, and more rules where there are already too many |
| **A child does not seal until it has swept once** | Chosen. The copy goes on meanwhile, and no byte changes |

It costs 15 to 80 s for each generation of children, only in splits into more than eight times the shards or repeated at once, and only with a lifetime of up to 16 minutes. A longer one is swept twice within its bound.

## A drained disk could not be left out

`serve` gave the nth `--data` the nth port, so the folders after a removed one got other nodes' addresses, and were refused without end. A folder already records its address.
The command now reads it, and gives empty folders the lowest free ports. With one folder it still refuses another address, since that is more likely a typing error.

## Not built: adding a disk to a full machine

A second `--data` halves the first node's memory at once, while its replicas move away only afterwards, so new rows are refused meanwhile. Starting the first node with a larger share does not help: placement follows the limits, so nothing would move.
It needs a limit that changes while the node runs, and every buffer's bound is derived from the limit at the start.
