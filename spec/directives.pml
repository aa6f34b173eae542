/*
 * One server that learns of a commit late unless the commit wrote to one of its groups, and that
 * reports one epoch per container, with exceptions. It is a member of group 0, and leaves and joins
 * group 1. Other servers hold group 2. A second container, which only counts its commits, shows
 * whether the server's record can stand for the whole log.
 *
 * - A read at an epoch returns all of the group's writes up to it.
 * - The leader never believes that a replica durably has a write that it lacks. Dropping digests
 *   and removing members rely on that.
 * - A record has every container as of its revision, which a rebuild of the log relies on.
 *
 * One directive and one report are in transit at a time, for any duration. The server has the
 * batches of every commit, but can install it arbitrarily late. Digests are never dropped.
 *
 * Defining WITHOUT_<SAFEGUARD> removes one safeguard, after which the search must find a violation.
 */
#define MAX_EPOCH 3
#define MAX_MAP_VERSION 3

/* A set of epochs is a bit mask. */
#define THROUGH(epoch) ((1 << (epoch + 1)) - 1)
#define HAS_WRITES(epochs, installed, epoch) ((epochs & THROUGH(epoch) & ~THROUGH(installed)) == 0)

typedef Knowledge {
  byte committed_epoch;
  byte written_epochs[2]; /* By group. */
  byte assignment = 1;    /* In group 1; 0 while the server is no member. Group 0 has 1. */
  bit other_epoch;        /* Of the second container. */
  byte revision;          /* Counts the commits of both containers. */
}

Knowledge applied;
byte map_version = 1;
bool is_directive_due; /* For a change that involves the server. */
bool has_directive;
Knowledge directive;

Knowledge known; /* Also the server's record. */
byte installed_epochs[2];
byte durable_epochs[2];

bool has_report;
byte report_epochs[2]; /* The report's epoch, or that of the group's exception. */
byte report_assignment;

byte believed_epochs[2];
byte believed_assignment;

inline copy_container(source, target) {
  target.committed_epoch = source.committed_epoch;
  target.written_epochs[0] = source.written_epochs[0];
  target.written_epochs[1] = source.written_epochs[1];
  target.assignment = source.assignment
}

inline commit_epoch(groups) {
  applied.committed_epoch++;
  applied.revision++;
  applied.written_epochs[0] = applied.written_epochs[0] | (groups & 1) << applied.committed_epoch;
  applied.written_epochs[1] = applied.written_epochs[1] | (groups >> 1 & 1) << applied.committed_epoch;
  is_directive_due = is_directive_due || groups & 1 || (groups & 2 && applied.assignment != 0)
}

inline send_directive() {
  copy_container(applied, directive);
  directive.revision = applied.revision;
#ifdef WITHOUT_POSTPONED_CHANGES
  directive.other_epoch = (is_directive_due -> directive.other_epoch : applied.other_epoch);
#else
  directive.other_epoch = applied.other_epoch;
#endif
  is_directive_due = false;
  has_directive = true
}

inline apply_directive() {
  if
  :: directive.assignment != known.assignment -> installed_epochs[1] = 0; durable_epochs[1] = 0
  :: else
  fi;
  copy_container(directive, known);
  known.other_epoch = directive.other_epoch;
  known.revision = directive.revision;
  has_directive = false;
  assert(known.revision == known.committed_epoch + known.other_epoch)
}

#define IS_MEMBER(state, group) (group == 0 || state.assignment != 0)
#define CAN_INSTALL(group, epoch)                                                               \
  (IS_MEMBER(known, group) && epoch > installed_epochs[group] &&                                \
   (known.written_epochs[group] >> epoch & 1) &&                                                \
   HAS_WRITES(known.written_epochs[group], installed_epochs[group], epoch - 1))

#ifdef WITHOUT_WAIT_FOR_DIRECTIVE
#define KNOWS_EPOCH(epoch) true
#else
#define KNOWS_EPOCH(epoch) (epoch <= known.committed_epoch)
#endif

#define IS_READ_CORRECT(group, epoch)                                                           \
  (epoch > applied.committed_epoch || !IS_MEMBER(known, group) || !KNOWS_EPOCH(epoch) ||            \
   !HAS_WRITES(known.written_epochs[group], installed_epochs[group], epoch) ||                  \
   HAS_WRITES(applied.written_epochs[group], installed_epochs[group], epoch))
#define ARE_READS_CORRECT(group) \
  (IS_READ_CORRECT(group, 1) && IS_READ_CORRECT(group, 2) && IS_READ_CORRECT(group, 3))

#define HIGHEST_DURABLE_EPOCH \
  (durable_epochs[0] > durable_epochs[1] -> durable_epochs[0] : durable_epochs[1])
#ifdef WITHOUT_EXCEPTIONS
#define GET_REPORTED_EPOCH(group) HIGHEST_DURABLE_EPOCH
#else
#define GET_REPORTED_EPOCH(group)                                                               \
  (!IS_MEMBER(known, group) ||                                                                  \
   HAS_WRITES(known.written_epochs[group], durable_epochs[group], HIGHEST_DURABLE_EPOCH)        \
       -> HIGHEST_DURABLE_EPOCH : durable_epochs[group])
#endif

#ifdef WITHOUT_LAST_ASSIGNMENT
#define COVERS_GROUP_1 (applied.assignment != 0)
#else
#define COVERS_GROUP_1 (applied.assignment != 0 && applied.assignment <= believed_assignment)
#endif
/* The replica of an earlier assignment is about to be dropped. */
#define GET_DURABLE_EPOCH_1 (known.assignment == applied.assignment -> durable_epochs[1] : 0)

active proctype cluster() {
end:
  do
  :: d_step { applied.committed_epoch < MAX_EPOCH -> commit_epoch(1) }
  :: d_step { applied.committed_epoch < MAX_EPOCH -> commit_epoch(2) }
  :: d_step { applied.committed_epoch < MAX_EPOCH -> commit_epoch(3) }
  :: d_step { applied.committed_epoch < MAX_EPOCH -> commit_epoch(4) }
  :: d_step { applied.other_epoch == 0 -> applied.other_epoch = 1; applied.revision++ }
  :: d_step {
       map_version < MAX_MAP_VERSION ->
       map_version++;
       applied.assignment = (applied.assignment == 0 -> map_version : 0);
       is_directive_due = true
     }
  /* A due directive, or a postponed one after a heartbeat, a pin or a read. */
  :: d_step { !has_directive -> send_directive() }
  :: d_step { has_directive -> apply_directive() }
  :: d_step { CAN_INSTALL(0, 1) -> installed_epochs[0] = 1 }
  :: d_step { CAN_INSTALL(0, 2) -> installed_epochs[0] = 2 }
  :: d_step { CAN_INSTALL(0, 3) -> installed_epochs[0] = 3 }
  :: d_step { CAN_INSTALL(1, 1) -> installed_epochs[1] = 1 }
  :: d_step { CAN_INSTALL(1, 2) -> installed_epochs[1] = 2 }
  :: d_step { CAN_INSTALL(1, 3) -> installed_epochs[1] = 3 }
  :: d_step { durable_epochs[0] = installed_epochs[0]; durable_epochs[1] = installed_epochs[1] }
  /* A restart ends the session. */
  :: d_step {
       installed_epochs[0] = durable_epochs[0];
       installed_epochs[1] = durable_epochs[1];
       has_report = false;
       believed_epochs[0] = 0;
       believed_epochs[1] = 0;
       believed_assignment = 0
     }
  :: d_step {
       !has_report ->
       has_report = true;
       report_epochs[0] = GET_REPORTED_EPOCH(0);
       report_epochs[1] = GET_REPORTED_EPOCH(1);
       report_assignment = (known.assignment == 0 -> 1 : known.assignment)
     }
  :: d_step {
       has_report ->
       has_report = false;
       believed_epochs[0] = report_epochs[0];
       believed_epochs[1] = report_epochs[1];
       believed_assignment = report_assignment
     }
  :: d_step {
       assert(ARE_READS_CORRECT(0) && ARE_READS_CORRECT(1));
       assert(HAS_WRITES(applied.written_epochs[0], durable_epochs[0], believed_epochs[0]));
       assert(!COVERS_GROUP_1 ||
              HAS_WRITES(applied.written_epochs[1], GET_DURABLE_EPOCH_1, believed_epochs[1]))
     }
  od
}
