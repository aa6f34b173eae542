/*
 * A majority restart with an old disk loses entries that needed no record quorum: a pin, the deletion
 * of a named snapshot, and an unpublished commit. Each of three servers, the members of one group,
 * may have applied them. The absent coordinator has them, and returns at any time.
 *
 * Epoch 1 has the name, epoch 2 is the newest published one and gets the pin, and both logs can
 * commit an epoch 3. A confirmed pin must keep its epoch, a server must serve only intact views of
 * the current log, and the published epoch must keep a copy.
 *
 * Defining WITHOUT_<SAFEGUARD> removes one safeguard, after which the search must find a violation.
 */
#define SERVER_COUNT 3
#define NONE 0
#define LOST 1    /* The epoch 3 of the lost entries. */
#define CURRENT 2 /* That of the restarted log. */

/* The lost entries. */
bool has_lost_pin, has_lost_deletion, has_lost_commit;

/* The restarted log. It retains epoch 1, since it lacks the deletion. */
bool has_restarted, has_pin, has_commit, awaits_coordinator;
bool retains_pinned_epoch = true;

/* The absent coordinator. */
bool has_returned, has_salvaged_pin;

bool has_lost_revision[SERVER_COUNT];
bool has_view_1[SERVER_COUNT] = true;
bool has_view_2[SERVER_COUNT] = true;
byte view_3[SERVER_COUNT];
bool is_marked[SERVER_COUNT]; /* It knows that it lacks view 1. */

#define SERVES_1(server) (!has_lost_revision[server] && !is_marked[server] && has_view_2[server])

#ifdef WITHOUT_HOLD_FOR_COORDINATORS
#define STARTS_HOLD false
#else
#define STARTS_HOLD true
#endif

#ifdef WITHOUT_DURABLE_SALVAGE
#define SALVAGE_AFTER_CRASH false
#else
#define SALVAGE_AFTER_CRASH has_salvaged_pin
#endif

#ifdef WITHOUT_REJOIN
#define KEEPS_DATA false
#else
#define KEEPS_DATA true
#endif

#ifdef WITHOUT_FREED_VIEWS
#define MARK false
#else
#define MARK !has_view_1[server]
#endif

#ifdef WITHOUT_REWIND
#define VIEW_3_AFTER_REJOIN view_3[server]
#else
#define VIEW_3_AFTER_REJOIN NONE
#endif

#ifdef WITHOUT_SOURCE_CHECK
#define IS_SOURCE(server) (!has_lost_revision[server] && has_view_2[server])
#else
#define IS_SOURCE(server) SERVES_1(server)
#endif

init {
  byte server, source;
end:
  do
  :: atomic {
       select(server : 0 .. SERVER_COUNT - 1);
       source = (server + 1) % SERVER_COUNT;
       if
       :: !has_restarted -> has_lost_pin = true
       :: !has_restarted -> has_lost_deletion = true
       :: !has_restarted -> has_lost_commit = true
       /* A server applies them, also after the restart if it is cut off with the old leader. */
       :: (has_lost_pin || has_lost_deletion || has_lost_commit) &&
          (!has_restarted || has_lost_revision[server]) ->
          has_lost_revision[server] = true;
          has_view_1[server] = !has_lost_deletion;
          view_3[server] = (has_lost_commit -> LOST : NONE)

       :: !has_restarted ->
          has_restarted = true;
          awaits_coordinator = STARTS_HOLD
       :: has_restarted -> has_commit = true
       :: has_commit && !has_pin && !awaits_coordinator -> retains_pinned_epoch = false

       /* The leader's entries replace the absent coordinator's. */
       :: has_restarted && !has_returned ->
          has_returned = true;
          has_salvaged_pin = has_lost_pin
       :: has_returned -> has_salvaged_pin = SALVAGE_AFTER_CRASH
       :: has_returned && awaits_coordinator ->
          has_pin = has_salvaged_pin;
          awaits_coordinator = false

       /* A server rejoins, or else the operator erases its disk. */
       :: has_restarted && has_lost_revision[server] ->
          has_lost_revision[server] = false;
          is_marked[server] = MARK;
          view_3[server] = VIEW_3_AFTER_REJOIN;
          has_view_2[server] = KEEPS_DATA
       :: has_restarted && !has_lost_revision[server] && IS_SOURCE(source) ->
          has_view_1[server] = has_view_1[source];
          has_view_2[server] = true;
          is_marked[server] = false
       :: has_commit && !has_lost_revision[server] && view_3[server] == NONE ->
          view_3[server] = CURRENT
       :: skip
       fi;
       assert(!has_lost_pin || retains_pinned_epoch);
       assert(has_view_2[0] || has_view_2[1] || has_view_2[2]);
       assert(!SERVES_1(server) || has_view_1[server]);
       assert(has_lost_revision[server] || view_3[server] != LOST);
       server = 0;
       source = 0
     }
  od
}
