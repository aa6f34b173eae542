#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "server/inbound_connection.h"

namespace epochstore::server {

// Answers reads, listings and verifications at committed epochs. It needs no coordinator, because
// a committed epoch is immutable.
class ReadService {
 public:
  explicit ReadService(ServerContext& context)
      : context_(context),
        memory_(context.runtime, context.limits.read_bytes),
        large_value_memory_(context.runtime, context.limits.read_bytes) {}

  Task<Result<Reply>> handle_read(InboundConnection& connection, const wire::ReadRequest& request);
  Task<Result<Reply>> handle_list(InboundConnection& connection, const wire::ListRequest& request);
  Task<Result<Reply>> handle_verify(InboundConnection& connection,
                                    const wire::VerifyRequest& request);

 private:
  using ViewResult = Result<std::shared_ptr<storage::View>>;

  // The memory and the views of an admitted request.
  struct ReadScope {
    Semaphore::Permit connection_permit;
    Semaphore::Permit server_permit;
    std::map<uint32_t, ViewResult> views;  // By group.
  };

  Task<Result<ReadScope>> admit_request(InboundConnection& connection, const wire::ReadView& view,
                                        std::vector<uint32_t> groups, size_t estimated_bytes);
  Task<Status> wait_for_commit(const wire::ReadView& view);
  Task<Status> wait_for_send_queue(const InboundConnection& connection);
  Status open_views(const wire::ReadView& view, const std::vector<uint32_t>& groups,
                    ReadScope& scope);
  Task<Reply> read_items(const wire::ReadRequest& request, const std::vector<size_t>& region_sizes,
                         const ReadScope& scope);
  // Reads the items from `first_index` on into `results`, with one lookup for a group's values.
  static Task<> read_window(const wire::ReadRequest& request, int first_index,
                            const ReadScope& scope, std::vector<Result<RegionData>>& results);
  // `indexes` are values of one group, or one region. `results` start at item `first_index`.
  static Task<> read_batch(const wire::ReadRequest& request, std::span<const int> indexes,
                           const ReadScope& scope, int first_index,
                           std::vector<Result<RegionData>>& results);
  static Task<Result<RegionData>> read_item(const wire::ReadRequest& request, int index,
                                            const ReadScope& scope);
  // Reads the values that `results`, which start at item `first_index`, found too large. Drops the
  // results that do not fit the budget, but never the first.
  Task<Semaphore::Permit> read_large_values(const wire::ReadRequest& request, int first_index,
                                            const ReadScope& scope,
                                            std::vector<Result<RegionData>>& results);

  ServerContext& context_;
  Semaphore memory_;
  // Acquired while holding `memory_`, once the sizes are known; a second permit of the same
  // semaphore could deadlock.
  Semaphore large_value_memory_;
};

}  // namespace epochstore::server
