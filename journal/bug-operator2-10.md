# An archive bundle kept the campaign file

- **Found by:** An independent model tester.
- **Symptom:** The triage token downloaded a campaign file with its password, from a `.tgz` of the project.
- **Cause:** The file was omitted by its path, and an archive is unpacked elsewhere.
- **Fix:** A file of a bundle with the content of the campaign file or of the baseline's is omitted too. An older version of that file is not
  recognized.
- **Test:** `SubmitIT.archiveOfTheProjectIsUploadedWithoutTheCampaignFile`.
- **Cost:** None.
