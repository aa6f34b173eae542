#include "runtime/network/egress_queues.h"

#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <string_view>

#include "common/file.h"

namespace epochstore {
namespace {

// The kernel sends no larger part of a dump.
constexpr size_t kMaxReplyBytes = size_t{32} << 10;

uint64_t get_queued_bytes(const nlmsghdr* message) {
  const rtattr* attribute = TCA_RTA(NLMSG_DATA(message));
  tc_stats statistics{};
  for (size_t size = TCA_PAYLOAD(message); RTA_OK(attribute, size);
       attribute = RTA_NEXT(attribute, size)) {
    const auto* const value = static_cast<const char*>(RTA_DATA(attribute));
    if (attribute->rta_type == TCA_KIND) {
      // The last two only report the sum of their children.
      const std::string_view kind(value);
      if (kind == "fq" || kind == "mq" || kind == "mqprio") return 0;
    } else if (attribute->rta_type == TCA_STATS) {
      std::memcpy(&statistics, value, std::min(sizeof statistics, RTA_PAYLOAD(attribute)));
    }
  }
  return statistics.backlog;
}

}  // namespace

uint64_t count_egress_queue_bytes() {
  const ScopedDescriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  struct {
    nlmsghdr header;
    tcmsg body;
  } request{.header = {sizeof request, RTM_GETQDISC, NLM_F_REQUEST | NLM_F_DUMP}};
  if (send(netlink.get(), &request, sizeof request, 0) < 0) return 0;
  uint64_t byte_count = 0;
  alignas(nlmsghdr) std::array<char, kMaxReplyBytes> reply;
  while (true) {
    ssize_t size = recv(netlink.get(), reply.data(), reply.size(), MSG_DONTWAIT);
    if (size <= 0) return byte_count;
    for (auto* message = reinterpret_cast<nlmsghdr*>(reply.data()); NLMSG_OK(message, size);
         message = NLMSG_NEXT(message, size)) {
      if (message->nlmsg_type != RTM_NEWQDISC) return byte_count;
      byte_count += get_queued_bytes(message);
    }
  }
}

}  // namespace epochstore
