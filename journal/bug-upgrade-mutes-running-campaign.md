# The upgrade muted a new finding of a running campaign

- **Found by:** A model's review of `ReleasedDataTest`, whose port had declared `muted` of provisional groups volatile.
- **Symptom:** In the data of format 3, a group of the running campaign was new and unmuted. After the conversion it was muted, without any replay.
- **Cause:** Formats 1 to 3 do not record at which campaign a group was muted, so the conversion waived the last build that failed. That was the
  running campaign's, whose verdict no user had seen.
- **Fix:** It waives the last failing campaign that has ended. The test compares `muted` again.
