# A fork left out a member that no record found named

**Showed.** A new member stopped before the record that admitted it. The recovery passed it over, and it later resumed the old branch with a silent one.

**Found by** the separate reviews of 0.2.0.

**Cause.** Who the members are cannot be known from the records that survive.

**Fix.** That of [its sibling](fork-leaves-out-a-member-that-answers.md): the fork goes to all that answer.

**Test.** `ForkOnMembersOnly` in `tests/planted` is this story, and Spin finds it without `fork_goes_to_all`.
