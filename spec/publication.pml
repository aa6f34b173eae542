/*
 * The publication of commits, with leader changes and one rebuild of the log from the servers.
 * Each server is a failure domain, and retain_count is 1. No client may see the highest committed
 * epoch go down, and a reader must get a retained epoch without any server's help.
 *
 * Defining WITHOUT_<SAFEGUARD> removes one safeguard, after which the search must find a violation.
 */
#define SERVER_COUNT 3
#define MAX_EPOCH 3
#define NO_SERVER SERVER_COUNT

#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define MIN(left, right) ((left) < (right) -> (left) : (right))

/* The log. It retains the epochs from visible_epoch to committed_epoch. */
byte committed_epoch;
byte published_epoch;
byte visible_epoch;

/* The leader's memory. A proposal can apply after its leader has failed. */
byte reported_epochs[SERVER_COUNT];
byte proposed_epoch;

byte applied_epochs[SERVER_COUNT];  /* In each server's memory. */
byte recorded_epochs[SERVER_COUNT]; /* On its disk. */

byte observed_epoch; /* The highest that a client knows of. */
bool is_catching_up; /* A rebuilt log has not yet published its highest commit. */
bool has_rolled_back;
bool has_rebuilt;

#ifdef WITHOUT_SECOND_RECORD
#define RECORDED_EPOCH MAX(reported_epochs[0], MAX(reported_epochs[1], reported_epochs[2]))
#else
#define RECORDED_EPOCH                             \
  MAX(MIN(reported_epochs[0], reported_epochs[1]), \
      MIN(MAX(reported_epochs[0], reported_epochs[1]), reported_epochs[2]))
#endif

#ifdef WITHOUT_DURABLE_RECORD
#define REPORT(server) applied_epochs[server]
#else
#define REPORT(server) recorded_epochs[server]
#endif

#ifdef WITHOUT_LOGGED_PUBLICATION
#define CONFIRMED_EPOCH MAX(published_epoch, RECORDED_EPOCH)
#else
#define CONFIRMED_EPOCH published_epoch
#endif

#ifdef WITHOUT_PUBLICATION_WAIT
#define CAN_REVEAL(epoch) true
#else
#define CAN_REVEAL(epoch) ((epoch) <= CONFIRMED_EPOCH)
#endif

#ifdef WITHOUT_RETAINED_PREDECESSOR
#define HIDES_NEXT_COMMIT false
#else
#define HIDES_NEXT_COMMIT (visible_epoch <= published_epoch)
#endif

#ifdef WITHOUT_ALL_INVENTORIES
#define CAN_REBUILD_WITHOUT_A_SERVER true
#else
#define CAN_REBUILD_WITHOUT_A_SERVER false
#endif

inline change_leader() {
  reported_epochs[0] = 0;
  reported_epochs[1] = 0;
  reported_epochs[2] = 0
}

#define INVENTORY(server, absent_server) (server == absent_server -> 0 : applied_epochs[server])
inline rebuild_log(absent_server) {
  committed_epoch = MAX(INVENTORY(0, absent_server),
                        MAX(INVENTORY(1, absent_server), INVENTORY(2, absent_server)));
  is_catching_up = committed_epoch != 0;
  visible_epoch = committed_epoch;
  published_epoch = 0;
  proposed_epoch = 0;
  has_rebuilt = true;
  change_leader()
}

#define ACTION(guard, effect)                          \
  :: d_step { guard -> effect;                         \
              assert(observed_epoch <= visible_epoch); \
              assert(CAN_REVEAL(visible_epoch) || is_catching_up) }

proctype server(byte id) {
end:
  do
  ACTION(applied_epochs[id] < committed_epoch, applied_epochs[id]++)
  ACTION(recorded_epochs[id] < applied_epochs[id], recorded_epochs[id] = applied_epochs[id])
  ACTION(reported_epochs[id] < REPORT(id), reported_epochs[id] = REPORT(id))

  /* A power loss, a restart on an older disk, and a rebuild while this server is down. */
  ACTION(true, applied_epochs[id] = recorded_epochs[id])
  ACTION(!has_rolled_back, has_rolled_back = true; applied_epochs[id] = 0; recorded_epochs[id] = 0)
  ACTION(!has_rebuilt && CAN_REBUILD_WITHOUT_A_SERVER, rebuild_log(id))
  od
}

init {
  atomic { run server(0); run server(1); run server(2) }
end:
  do
  ACTION(committed_epoch < MAX_EPOCH,
         committed_epoch++;
         visible_epoch = (HIDES_NEXT_COMMIT -> visible_epoch : committed_epoch))
  ACTION(proposed_epoch < RECORDED_EPOCH, proposed_epoch = RECORDED_EPOCH)
  ACTION(published_epoch < proposed_epoch,
         published_epoch = proposed_epoch;
         visible_epoch = MAX(visible_epoch, published_epoch);
         is_catching_up = is_catching_up && visible_epoch != published_epoch)

  /* A commit returns, and a reader pins. */
  ACTION(CAN_REVEAL(committed_epoch), observed_epoch = committed_epoch)
  ACTION(CAN_REVEAL(visible_epoch), observed_epoch = visible_epoch)

  ACTION(true, change_leader())
  ACTION(true, change_leader(); proposed_epoch = 0)
  ACTION(!has_rebuilt, rebuild_log(NO_SERVER))
  od
}
