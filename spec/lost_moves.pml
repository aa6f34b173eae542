/*
 * The leader adds and removes the members of one group, and servers apply each map with any delay.
 * A majority restart then returns to any map that is at least as new as the one that a record quorum
 * of the witnesses has. A server drops its replica when it applies a map that lacks it.
 *
 * Two members of the log's map must hold the committed data at all times.
 *
 * Defining WITHOUT_<SAFEGUARD> removes one safeguard, after which the search must find a violation.
 */
#define SERVER_COUNT 4
#define MAX_VERSION 4
#define BIT(server) (1 << (server))
#define HAS_TWO(servers) (((servers) & ((servers) - 1)) != 0)

byte members[MAX_VERSION + 1]; /* By map version. */
byte version, recorded_version;
bool has_restarted;

byte holders = 3;
byte applied_version[SERVER_COUNT];
byte rejoined_servers;

/* The members that have been in every map since the recorded one. */
byte recorded_members = 3;

#ifdef WITHOUT_RECORDED_MEMBERS
#define COUNTED_MEMBERS members[version]
#else
#define COUNTED_MEMBERS recorded_members
#endif

init {
  byte server;
  members[0] = holders;
end:
  do
  :: atomic {
       select(server : 0 .. SERVER_COUNT - 1);
       if
       /* A server joins only once it has applied its last removal. */
       :: !has_restarted && version < MAX_VERSION && !(members[version] & BIT(server)) &&
          applied_version[server] == version ->
          members[version + 1] = members[version] | BIT(server);
          version++
       :: !has_restarted && version < MAX_VERSION && (members[version] & BIT(server)) &&
          HAS_TWO(COUNTED_MEMBERS & holders & ~BIT(server)) ->
          members[version + 1] = members[version] & ~BIT(server);
          recorded_members = recorded_members & ~BIT(server);
          version++
       :: !has_restarted ->
          recorded_version = version;
          recorded_members = members[version]

       /* A transfer. */
       :: !has_restarted && applied_version[server] == version && (members[version] & BIT(server)) ->
          holders = holders | BIT(server)
       /* A server that is cut off with the old leader applies its maps after the restart too. */
       :: !(rejoined_servers & BIT(server)) && applied_version[server] < MAX_VERSION &&
          members[applied_version[server] + 1] != 0 ->
          applied_version[server]++;
          holders = holders & (members[applied_version[server]] | ~BIT(server))

       :: version > recorded_version && rejoined_servers == 0 ->
          has_restarted = true;
          version--
       :: has_restarted ->
          rejoined_servers = rejoined_servers | BIT(server);
          applied_version[server] = 0;
          holders = holders & (members[version] | ~BIT(server))
       :: skip
       fi;
       assert(HAS_TWO(members[version] & holders));
       server = 0
     }
  od
}
