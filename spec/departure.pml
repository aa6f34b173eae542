/*
 * The removal of members while one epoch is open. The client drops a batch after acknowledgements
 * from two failure domains, so a member must hold it whichever one domain then loses its data.
 *
 * Defining WITHOUT_<SAFEGUARD> removes one safeguard, after which the search must find a violation.
 */
#define SERVER_COUNT 3
#define MAX_VERSION 5

/* Sets of servers are bit masks. */
#define BIT(server) (1 << (server))
#define HAS(set, server) (((set) & BIT(server)) != 0)
#define HAS_TWO(set) (((set) & ((set) - 1)) != 0)
#define ALL_SERVERS (BIT(SERVER_COUNT) - 1)

byte shared_domain; /* The servers that share a failure domain. Each other one has its own. */
#define HAS_TWO_DOMAINS(set) (HAS_TWO(set) && ((set) & ~shared_domain) != 0)

/* The coordinator's applied state, with every map version for the nodes that lag. */
byte version = 1;
byte members[MAX_VERSION + 1];
byte departing[MAX_VERSION + 1];
byte departure_version[SERVER_COUNT];
byte removal_version[SERVER_COUNT];
byte open_version; /* 0 until the epoch opens. */

byte server_version[SERVER_COUNT] = 1;
byte holders; /* Servers that hold the batch. */

byte client_version = 1;
byte acknowledgers;
bool is_batch_dropped;

#ifdef WITHOUT_DEPARTURE_WAIT
#define ARE_EPOCHS_DECIDED(server) true
#else
#define ARE_EPOCHS_DECIDED(server) (open_version == 0 || open_version >= departure_version[server])
#endif

#ifdef WITHOUT_DEPARTING_EXCLUSION
#define COUNTED_MEMBERS members[client_version]
#else
#define COUNTED_MEMBERS (members[client_version] & ~departing[client_version])
#endif

#ifdef WITHOUT_DOMAIN_QUORUM
#define HAS_QUORUM(set) HAS_TWO(set)
#else
#define HAS_QUORUM(set) HAS_TWO_DOMAINS(set)
#endif

#ifdef WITHOUT_JOIN_MAP_VERSION
#define HAS_CURRENT_MAP true
#else
#define HAS_CURRENT_MAP (client_version >= open_version)
#endif

#ifdef WITHOUT_REJOIN_WAIT
#define CAN_JOIN(server) true
#else
#define CAN_JOIN(server) (server_version[server] >= removal_version[server])
#endif

inline publish_map(new_members, new_departing) {
  members[version + 1] = new_members;
  departing[version + 1] = new_departing;
  version++
}

#define ACTION(guard, effect) \
  :: d_step { guard -> effect;      \
              assert(!is_batch_dropped || HAS_TWO_DOMAINS(holders & members[version])) }
#define CAN_CHANGE_MAP (version < MAX_VERSION)

proctype server(byte id) {
end:
  do
  ACTION(server_version[id] < version,
         server_version[id]++;
         holders = holders & (members[server_version[id]] | ~BIT(id)))
  ACTION(open_version != 0 && !is_batch_dropped && HAS(members[client_version], id) &&
             HAS(members[server_version[id]], id),
         holders = holders | BIT(id);
         acknowledgers = acknowledgers | BIT(id))

  /* Membership entries for this server. */
  ACTION(CAN_CHANGE_MAP && HAS(members[version] & ~departing[version], id),
         publish_map(members[version], departing[version] | BIT(id));
         departure_version[id] = version)
  ACTION(CAN_CHANGE_MAP && HAS(departing[version], id),
         publish_map(members[version], departing[version] & ~BIT(id));
         departure_version[id] = 0)
  ACTION(CAN_CHANGE_MAP && HAS(departing[version], id) && ARE_EPOCHS_DECIDED(id),
         publish_map(members[version] & ~BIT(id), departing[version] & ~BIT(id));
         departure_version[id] = 0;
         removal_version[id] = version)
  ACTION(CAN_CHANGE_MAP && !HAS(members[version], id) && CAN_JOIN(id),
         publish_map(members[version] | BIT(id), departing[version]))
  od
}

init {
  atomic {
    members[1] = ALL_SERVERS;
    if
    :: shared_domain = 0
    :: shared_domain = BIT(0) | BIT(1)
    fi;
    run server(0); run server(1); run server(2)
  }
end:
  do
  ACTION(open_version == 0, open_version = version)
  /* The client keeps an acknowledgement only while the server keeps its assignment. */
#define REASSIGNED(server) (removal_version[server] > client_version -> BIT(server) : 0)
  ACTION(client_version < version,
         acknowledgers =
             acknowledgers & ~(REASSIGNED(0) | REASSIGNED(1) | REASSIGNED(2));
         client_version = version)
  ACTION(HAS_CURRENT_MAP && HAS_QUORUM(acknowledgers & COUNTED_MEMBERS), is_batch_dropped = true)
  od
}
