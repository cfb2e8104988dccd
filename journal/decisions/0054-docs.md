# 0054: Docs for users, and a site that checks its links

**Problem.** Everything in the README worked, but after 45 lines it read like a lab notebook. The README and the docs cited commits
47 times, known weaknesses were spread over five pages, and nothing said how to serve a model.

**Choice.** Pages are arranged by what a reader wants to do, and weaknesses are [on one page](../../docs/limits.md). The old results page
is now [in this journal](../measurements/2580-the-figures-of-0.1.0.md). A test refuses a commit hash in a user's page.

The pages must read well in the repository too, where they link to files outside `docs/`. MkDocs refuses such links.

| option | |
|---|---|
| Turn them into addresses of the repository | It has no public address, and nothing would check them. |
| Remove them | A reader loses the way to the manifests and the raw results. |
| **A hook adds every linked file to the site** | Kept. MkDocs then also checks the links and anchors of the README and the journal. |

Material for MkDocs says that its support ends in May 2027, and names Zensical as its successor. Zensical 0.1.6 was tried on the same
`mkdocs.yml`, and its strict build failed; the likely reason is the hook. So we stay for now. The pages are plain Markdown, and the hook is the one part to port.

**New figures.** The old ones came from a dozen commits, so the main ones were [measured again](../measurements/2580-the-figures-of-0.1.0.md#the-last-code-of-that-round) at c49e803.
Three came out worse than the docs had said:

- 2.25 million rows a second in memory met the targets in two runs of three, and no longer in all. The miss had a p99 wait of 544 ms.
- A slowed node on disk held a step for 1.1 and 1.3 s in two runs of three. It had been three of ten.
- The chart of a pause had left out the default configuration. With it, the pause costs 15 ms, but 8 s after its end steps wait up to 1.3 s.
  The script offers 60% of a top rate that was taken in 5 s, which is 2.7 times what that disk sustains. The run stays in the chart.

None of the three has been traced.
