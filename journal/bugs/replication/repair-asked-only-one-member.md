# Block repair took one member's partial answer as final (65.14)

Found by the model tester "group". A read gave EIO, although the second standby had every block.

**Cause.** The repair source returned the first answer, and nothing asked again for what it lacked.

**Fix.** A check repeats its repair with the members after the responder while damage remains. A read also tries again if blocks were
repaired in place meanwhile, which was a lead of the tester "record".

**Test.** `group/repair_asks_only_the_first_member`. The lead has no test.
