# An upgrade step that came too late

**Found by** an independent check of the operator's tools.

**How it showed.** The changelog said to remove `back-up-sampled-answers` as each gateway is upgraded. With one `--config` file for the fleet, the first upgraded worker did not start.

**The cause.** Every role refuses a setting that no role has, and names it.

**The fix.** The step is now in the section on upgrading, and comes before any node. To pass over the name would be code only for old files. It costs nothing, and no test reads the changelog.
