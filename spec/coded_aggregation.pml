/*
 * One record of a group with a 2+2 code, which its members free, expand and transfer without
 * coordination.
 *
 * Epoch 1 writes the record, epoch 2 overwrites its first half, and epoch 3 its second half. Servers
 * learn of releases and install commits with any delay. Server 0 can lose its disk, and gets a transfer
 * from server 1; the other choices are symmetric. Defining WITHOUT_<SAFEGUARD> removes one safeguard,
 * after which the search must find a violation.
 */
#define SERVER_COUNT 4
#define LAST_EPOCH 3
#define TARGET 0
#define SOURCE 1

/* A server stores the record as its fragment, or as a set of plain halves, which can be empty. */
#define FRAGMENT 4
#define VISIBLE_HALVES(epoch) (3 >> ((epoch) - 1))
#define HAS_HALVES(form, halves) ((form) != FRAGMENT && ((halves) & ~(form)) == 0)
#define MIN(left, right) ((left) < (right) -> (left) : (right))

/* The log retains the epochs from `oldest_epoch`, which therefore also stands for the log index. */
byte oldest_epoch = 1;
byte highest_epoch = 1;

byte known_oldest_epoch[SERVER_COUNT] = 1;
byte installed_epoch[SERVER_COUNT] = 1; /* 0 for an empty replica. */
byte stored_form[SERVER_COUNT] = FRAGMENT;
bool has_lost_disk;

/* The transfer. An export keeps the source's segments, and so its form at the start. */
byte transfer_epoch; /* 0 if there is none. */
byte transfer_form;
byte transfer_oldest_epoch; /* What the last part carries; 0 before it. */

#define SERVES(server, epoch) (known_oldest_epoch[server] <= (epoch) && (epoch) <= installed_epoch[server])

/* The safeguards. The oldest view that a server preserves shows all that is live on it. */
#ifdef WITHOUT_RETAINED_VIEWS
#define OLDEST_VIEW(server) installed_epoch[server]
#else
#define OLDEST_VIEW(server) MIN(known_oldest_epoch[server], installed_epoch[server])
#endif
#define LIVE_HALVES(server) VISIBLE_HALVES(OLDEST_VIEW(server))

#ifdef WITHOUT_PLAIN_VIEW_CHECK
#define ANSWERS_PLAIN(peer, epoch) (stored_form[peer] != FRAGMENT && installed_epoch[peer] != 0)
#else
#ifdef WITHOUT_RETAINED_PLAIN_VIEW
#define ANSWERS_PLAIN(peer, epoch) \
  (stored_form[peer] != FRAGMENT && (SERVES(peer, epoch) || installed_epoch[peer] == (epoch)))
#else
#define ANSWERS_PLAIN(peer, epoch) (stored_form[peer] != FRAGMENT && SERVES(peer, epoch))
#endif
#endif

#ifdef WITHOUT_PLAIN_FALLBACK
#define SUPPLIES_PLAIN(server, epoch) (VISIBLE_HALVES(epoch) == 0)
#else
#define SUPPLIES_PLAIN(server, epoch) HAS_HALVES(stored_form[server], VISIBLE_HALVES(epoch))
#endif

#ifdef WITHOUT_LIVENESS_AT_SOURCE
#define CAN_OMIT_RECORD (stored_form[2] != FRAGMENT && stored_form[3] != FRAGMENT)
#else
#define CAN_OMIT_RECORD (LIVE_HALVES(SOURCE) == 0)
#endif

#ifdef WITHOUT_SOURCE_LOG_INDEX
#define CAN_INSTALL_TRANSFER true
#else
#define CAN_INSTALL_TRANSFER (known_oldest_epoch[TARGET] >= transfer_oldest_epoch)
#endif

hidden byte view, first, second;

inline check_promises() {
  for (view : 1 .. highest_epoch) {
    for (first : 0 .. SERVER_COUNT - 1) {
      /* A server that answers from its own plain data has all that the view shows. */
      assert(!SERVES(first, view) || stored_form[first] == FRAGMENT ||
             HAS_HALVES(stored_form[first], VISIBLE_HALVES(view)));
      /* Any two members that have installed a retained epoch can supply its view. */
      for (second : first + 1 .. SERVER_COUNT - 1) {
        assert(view < oldest_epoch || installed_epoch[first] < view || installed_epoch[second] < view ||
               stored_form[first] == FRAGMENT && stored_form[second] == FRAGMENT ||
               SUPPLIES_PLAIN(first, view) || SUPPLIES_PLAIN(second, view))
      }
    }
  }
  skip /* A d_step cannot end with a loop. */
}

#define ACTION(guard, effect) :: d_step { guard -> effect; check_promises() }

active [SERVER_COUNT] proctype server() {
end:
  do
  ACTION(known_oldest_epoch[_pid] < oldest_epoch, known_oldest_epoch[_pid]++)
  ACTION(installed_epoch[_pid] != 0 && installed_epoch[_pid] < highest_epoch, installed_epoch[_pid]++)

  /* Aggregation trims plain data, and frees a fragment only if the whole record is dead. */
  ACTION(installed_epoch[_pid] != 0 && (stored_form[_pid] != FRAGMENT || LIVE_HALVES(_pid) == 0),
         stored_form[_pid] = stored_form[_pid] & LIVE_HALVES(_pid))

  /* Expansion replaces the fragment by the live halves: decoded, or from a peer's plain data. */
#define PEER(offset) ((_pid + offset) % SERVER_COUNT)
#define EXPAND(offset)                                                                    \
  ACTION(stored_form[_pid] == FRAGMENT && stored_form[PEER(offset)] == FRAGMENT,          \
         stored_form[_pid] = LIVE_HALVES(_pid))                                           \
  ACTION(stored_form[_pid] == FRAGMENT && ANSWERS_PLAIN(PEER(offset), OLDEST_VIEW(_pid)), \
         stored_form[_pid] = LIVE_HALVES(_pid) & stored_form[PEER(offset)])
  EXPAND(1)
  EXPAND(2)
  EXPAND(3)
  od
}

#define send_record(form) transfer_form = form; transfer_oldest_epoch = known_oldest_epoch[SOURCE]

inline end_transfer() {
  transfer_epoch = 0;
  transfer_form = 0;
  transfer_oldest_epoch = 0
}

#define IS_SENDING (transfer_epoch != 0 && transfer_oldest_epoch == 0)

active proctype log_and_transfer() {
end:
  do
  ACTION(highest_epoch < LAST_EPOCH, highest_epoch++)
  ACTION(oldest_epoch < highest_epoch, oldest_epoch++)

  ACTION(!has_lost_disk, has_lost_disk = true; installed_epoch[TARGET] = 0; stored_form[TARGET] = 0)
  ACTION(installed_epoch[TARGET] == 0 && transfer_epoch == 0,
         transfer_epoch = installed_epoch[SOURCE];
         transfer_form = stored_form[SOURCE])

  /* The source sends its plain data, the target's fragment, a peer's plain data, or nothing. */
  ACTION(IS_SENDING && transfer_form != FRAGMENT, send_record(transfer_form))
#define RECONSTRUCT(peer)                                                                           \
  ACTION(IS_SENDING && transfer_form == FRAGMENT && stored_form[peer] == FRAGMENT,                  \
         send_record(FRAGMENT))                                                                     \
  ACTION(IS_SENDING && transfer_form == FRAGMENT && ANSWERS_PLAIN(peer, OLDEST_VIEW(SOURCE)),       \
         send_record(LIVE_HALVES(SOURCE) & stored_form[peer]))
  RECONSTRUCT(2)
  RECONSTRUCT(3)
  ACTION(IS_SENDING && transfer_form == FRAGMENT && CAN_OMIT_RECORD, send_record(0))

  ACTION(transfer_oldest_epoch != 0 && CAN_INSTALL_TRANSFER,
         installed_epoch[TARGET] = transfer_epoch;
         stored_form[TARGET] = transfer_form;
         end_transfer())
  ACTION(transfer_epoch != 0, end_transfer())
  od
}
