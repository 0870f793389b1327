# A late resume was billed as another answer

**Found by** an independent check of IDs that are used again.

**How it showed.** An ID was used afresh with the same body, and the first answer was then resumed. The usage log took that for the second answer, and filled the gap: 209 tokens were billed as 372.

**The cause.** A resume took its name from the ID's owner, if there was one.

**The fix.** It keeps the name that its event id has signed. Its tokens so far are still checked against the log.

**Another option.** It could get `conflict`. But one answer can come to have two names, as when a table is lost or an older gateway has served it, and those resumes would then fail.

**The test.** `a_late_resume_keeps_its_name_though_its_id_has_been_used_afresh`.

**The cost.** None.
