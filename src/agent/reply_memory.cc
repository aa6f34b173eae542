#include "agent/reply_memory.h"

#include <map>

#include "common/mutex.h"
#include "protocol/rpc/request_tag.h"

namespace epochstore::agent {
namespace {

// A smaller payload costs less to copy than its header costs to parse twice.
constexpr size_t kMinPayloadBytes = size_t{64} << 10;
constexpr size_t kMinPayloadBytesPerHeaderByte = 128;

}  // namespace

struct ReplyMemory::Pools {
  Buffer allocate_payload(std::string_view header, size_t payload_bytes) {
    if (payload_bytes < std::max(kMinPayloadBytes, header.size() * kMinPayloadBytesPerHeaderByte)) {
      return {};
    }
    wire::Message message;
    if (!message.ParseFromArray(header.data(), static_cast<int>(header.size()))) return {};
    const MutexLock lock(mutex);
    const auto pool = by_tag.find(extract_encoded_tag(message.request_id()));
    return pool != by_tag.end() ? pool->second->allocate(payload_bytes) : Buffer();
  }

  Mutex mutex;
  std::map<uint64_t, client::SharedPool*> by_tag ABSL_GUARDED_BY(mutex);
};

ReplyMemory::ReplyMemory(SystemRuntime& runtime) : pools_(std::make_shared<Pools>()) {
  runtime.set_payload_allocator(std::bind_front(&Pools::allocate_payload, pools_));
}

void ReplyMemory::add_process(uint64_t process_id, client::SocketChannel& channel) {
  channel.set_pool_handler([pools = pools_, process_id](client::SharedPool* pool) {
    const MutexLock lock(pools->mutex);
    pools->by_tag.erase(encode_request_tag(process_id));
    if (pool != nullptr) pools->by_tag.emplace(encode_request_tag(process_id), pool);
  });
}

}  // namespace epochstore::agent
