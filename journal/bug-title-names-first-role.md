# A title named only the role of the first fault

- **Found by** a model tester, on an in-memory pair that loses a commit if its follower and then its leader is killed.
- **Showed as** the title "lost commit; needs a kill (fault at a follower)", although a kill of a follower alone loses nothing.
- **Cause.** The suffix came from the first fault of the schedule.
- **Fix.** It lists each distinct role: "faults at a follower and the leader". If a later role is unknown, it says "first fault at".
- **Test.** `CauseFormatterTest.titleNamesTheRoleOfEachFault`.
- **Cost.** Such titles are longer.
