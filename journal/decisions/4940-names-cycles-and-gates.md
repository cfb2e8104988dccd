# 4940: Plain names, fewer import cycles, and a list of gates

## The problem

[The design review](../reviews/5027-a-design-review-of-0.4.0.md) found eight types called `Room` and four called `Pace`, comments whose subject was "it" or "so many",
and no page that said where a push waits.

## Names

About 90 types got a name that makes sense outside their file, such as `UploadPermit`, `MemoryPromise`, `WindowLimit` and `FairQueue`. No type is called `Room` any more.
One `Pace` stays, since the Rust client exports it. No encoding names a renamed type, so `golden/` did not change.

Generic names that are private to one file stay, such as `State`, `Step` and `Call`. So do the coined words that messages, metrics or logs use, such as *heir*, *bequest* and *stranger*. The glossary explains those.

## Import cycles

A script resolved every `use` and `import` to the file that defines the item, and counted the groups of files that all reach each other. It left out tests, and a submodule's imports from its parent modules.
It found 30 such groups with 227 files, and now finds 11 with 105. The review's count of 20 was by another method.

Most cycles came from a constant, an error or a small type that lay with one of its two users. Those moved to a file of their own. The largest was 34 files of `admin`.

These remain, because undoing them would spread one subject over more files, or change how the parts are wired:

| Files | Why they need each other |
|--:|---|
| 27 in `sim`, 4 in `client/core`, 4 in `replica/machine`, 2 in `replica/view` | A file defines a field of `World`, `Context`, `State` or `Peers`, and adds the methods for it to that type. |
| 21 in `protocol` | The map holds what requests change, and answers hold maps. |
| 22 and 13 in `table` | The row store and its encodings, and a table's definition and its settings, refer to each other. |
| 5 in `client/socket`, 3 in `node` | A driver starts tasks, which call back into it. |
| 2 and 2 in `embedps.torch` | One direction is only imported for type annotations. |

**Tried and taken back:** moving the methods for handovers from `view/bids.rs` to `Peers`. It ended a cycle, but made all the fields of `Bids` public.

## One wake-up for each read again

`node/handover.rs` held small requests back, to wake the driver once for several reads. [4762](../measurements/4762-what-a-part-still-costs.md) could measure no gain from it, so it is gone. Its removal was not timed again.

## Duplicates

A search for runs of six like lines found 425 pairs. In the product's code, the longest are signatures, lists of constants and a struct's fields, so nothing was merged. The longer ones are set-ups in tests.

## The gates

[The architecture](../../docs/architecture.md#where-a-push-waits) now lists 21 gates for a push and 9 for a pull, each with the file that owns it.
The rules that only matter under overload moved to [a reference page](../../docs/reference/overload.md). The list shows how many gates there are, but none was removed.
