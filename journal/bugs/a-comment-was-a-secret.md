# A comment was a secret

**Found by** an independent check of the operator's tools.

**How it showed.** In the last step of changing the secret, the old line was commented out, as one may in the file of keys. `# OLD` became the second secret, so a gateway that knew only `OLD` could join and cancel requests.

**The cause.** The file has no comments, and nothing said so.

**The fix.** The rule that [keeps comments from being keys](half-a-key-in-a-new-file.md) now covers each word of a secret. A secret that is the fleet's salt is exempt, since a salt cannot be changed.

**The test.** `a_comment_is_no_secret`.

**The cost.** A passphrase with a word such as `-` or `#1` must be replaced before the upgrade.
