# A killed backup's upload stayed in the bucket (partly open)

**Found by** an independent test of backups.

**How it showed.** The command died together with its rclone. A backup two days later left the multipart upload open, where no ordinary listing shows it.

**Cause.** The sweep knew only finished objects.

**Fix.** A backup also lists the target's uploads, and takes each for a file of its folder. So the same rule, a day since the folder's name, decides when to abort it. An upload under a neighbouring path is never touched.

**Test.** `test_a_later_backup_aborts_a_killed_upload_but_no_young_one_or_other_runs`. A proxy adds the date that S3 lists with each upload. No real storage with dates was tried.

**What is left.** rclone 1.60 aborts only uploads that have such a date, and SeaweedFS gives none. So the script that found this still shows it. The backup now warns there, and the test's second case is expected to fail. A fix needs a client of S3 of our own.
