# Long streams that lose their worker starve in an overload

**Found by** a rerun of the script for an earlier bug, in which such streams waited behind new prompts and then failed.

**How it showed.** One tenant had 20 streams with prompts of 30,000 tokens, and 20 short ones. Twenty others sent 1.7 times what the only prefill worker could do. One of two decode workers was killed.
Three long streams were still paused when the run ended, 66 s later, and the other long ones that had moved went on within 6 s. None failed. With no overload every stream went on within 0.2 s. 0e5492c2 and bda13351 also paused some for 66 s.

**The cause** is not known. The streams' own passes make their tenant the heaviest, which was the earlier bug's cause, so that is the lead.

**It is open.** No fix was tried, and it has no test yet.
