/* A recovery: the old branch changes its members, disks are lost, and an operator forks the log.
 * Once the fork is decided, no memories that answer together may let the old branch go on.
 *
 * group.pml shows that one branch is a sound log, so here one leader writes it, and a write lands
 * whole or not at all. The fork's grants have ended that leader. */

#define SERVERS 5
#define MEMBERS 3
#ifndef POSITIONS
#define POSITIONS 3
#endif
#ifndef WITHOUT
#define WITHOUT nothing
#endif
#ifndef FIND
#define FIND one_branch
#endif

mtype = {
  nothing,
  fork_goes_to_all,      /* Every memory that answers gets it, and not only the new members. */
  fork_needs_all,        /* It is decided by all that get it, and not by a majority. */
  few_are_silent,        /* The silent memories are too few to be a majority of any members. */
  map_is_newest,         /* The recovery knows of every memory that the group may have moved to. */
  no_vote_across_branches, /* Ballots from clocks cannot be relied on to tell which is later. */
  one_branch,            /* The promise. */
  fork_with_a_hidden_member /* A goal: a member after the last decision is named by no record found. */
};
#define guard(name) (WITHOUT != name)
#define claim(name, holds) assert(FIND != name || (holds))

#define ALL   ((1 << SERVERS) - 1)
#define FIRST ((1 << MEMBERS) - 1)
#define CELL  (guard(map_is_newest) -> ALL : FIRST)
#define has(set, server) ((set) >> (server) & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define most(set, of) (2 * count((set) & (of)) > MEMBERS)

byte position[SERVERS];       /* Of each memory's newest record of the old branch. */
byte before[POSITIONS + 1];   /* The members that each record names. */
byte after[POSITIONS + 1];
byte holding = FIRST;         /* Memories with such a record. One that loses it has no vote again. */
byte forked;                  /* They hold the fork. */

byte i, newest;

inline find_newest(among) {
  newest = 0;
  for (i : 0 .. SERVERS - 1) {
    newest = (has((among) & holding, i) && position[i] > newest -> position[i] : newest)
  }
}
#define quorum(voters) (most(voters, before[newest]) && most(voters, after[newest]))

/* Runs that fail this all end in one state, which costs less than a blocked state for each. */
#define require(holds) if :: (holds) :: else -> goto over fi

/* Any subset. */
inline pick(set) {
  set = 0;
  if :: set = set | 1 :: skip fi;
  if :: set = set | 2 :: skip fi;
  if :: set = set | 4 :: skip fi;
  if :: set = set | 8 :: skip fi;
  if :: set = set | 16 :: skip fi
}

active proctype story() {
  byte last, members = FIRST, some, answered, named;

  before[0] = FIRST;
  after[0] = FIRST;

  /* Each record keeps the members or replaces one. It reaches any memories, spares too. */
  do
  :: atomic {
       last < POSITIONS ->
       pick(some);
       require(count(some) == MEMBERS && count(some & members) >= MEMBERS - 1);
       last++;
       before[last] = members;
       after[last] = some;
       pick(some);
       d_step {
         for (i : 0 .. SERVERS - 1) { position[i] = (has(some, i) -> last : position[i]) };
         i = 0;
         holding = holding | some;
         printf("record %d, from members %d to %d, reaches %d\n", last, members, after[last], some)
       };
       if
       :: most(some, members) && most(some, after[last]) -> members = after[last]; some = 0
       :: else -> some = 0; break
       fi
     }
  :: break
  od;

  do
  :: atomic {
       select(some : 0 .. 4);
       require(has(holding, some));
       holding = holding & ~(1 << some);
       position[some] = 0;
       printf("memory %d loses its disk\n", some);
       some = 0
     }
  :: break
  od;

  /* The recovery is allowed if no answers from the silent could make a quorum. */
  atomic {
    pick(answered);
    require((answered & ~CELL) == 0 && count(answered) >= MEMBERS &&
            (!guard(few_are_silent) || 2 * count(CELL & ~answered) < MEMBERS));
    d_step { find_newest(answered) };
    require((answered & holding) == 0 || !quorum(holding | ~answered));
    named = ((answered & holding) -> (before[newest] | after[newest]) & answered : 0);

    if
    :: guard(fork_goes_to_all) && guard(fork_needs_all) -> forked = answered
    :: else ->
       /* The new members are the best that the records found can suggest. */
       pick(some);
       require(count(some) == MEMBERS && (some & ~answered) == 0 &&
               ((named & ~some) == 0 || (some & ~named) == 0));
       pick(forked);
       require((forked & ~some) == 0 &&
               (guard(fork_needs_all) -> forked == some : most(forked, some)))
    fi;
    printf("memories %d answer, and the fork is decided on %d\n", answered, forked);
    claim(fork_with_a_hidden_member, named == 0 || (members & answered & holding & ~named) == 0);

    /* A takeover hears any memories. It prefers the fork, unless that has the lower ballot. */
    d_step {
      for (some : 1 .. ALL) {
        find_newest(some & ~forked);
        claim(one_branch,
              (some & holding & ~forked) == 0 ||
              !quorum(some & holding & (guard(no_vote_across_branches) -> ~forked : ALL)))
      }
    };
over:
    skip;
    d_step {
      for (i : 0 .. SERVERS - 1) { position[i] = 0 };
      for (i : 0 .. POSITIONS) { before[i] = 0; after[i] = 0 };
      holding = 0; forked = 0; newest = 0; last = 0; members = 0; some = 0; answered = 0; named = 0
    }
  }
}
