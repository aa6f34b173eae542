#include "client/cluster/readable_keys.h"

#include "client/cluster/cluster_context.h"
#include "client/cluster/key_lister.h"
#include "client/cluster/lost_names.h"
#include "protocol/data/placement.h"

namespace epochstore::client {

Task<Status> check_value(ClusterContext& context, Dispatcher& dispatcher, ReadTarget target,
                         GroupId group, std::string key) {
  bool is_requested = false;
  const auto source = [&](ReadItem& item) {
    item = {.group = group, .key = key};
    return !std::exchange(is_requested, true);
  };
  const auto sink = [](uint64_t /*number*/, const ItemData& /*data*/) { return Status(); };
  co_return co_await context.reads.read_items(dispatcher, std::move(target), source, sink);
}

Task<Result<ReadablePage>> list_readable_page(ClusterContext& context, Dispatcher& dispatcher,
                                              ReadTarget target, std::optional<GroupId> only_group,
                                              ListOptions options) {
  const std::vector groups = only_group ? std::vector{*only_group} : target.layout.list_groups();
  target.min_lost_name_epoch = 1;
  const Status completeness =
      co_await dispatcher.call(check_for_lost_keys(context, target, groups));
  if (completeness.code() != ErrorCode::kDataLost) CO_RETURN_IF_ERROR(completeness);

  target.may_omit_lost_keys = true;
  options.include_values = true;
  auto listed = co_await dispatcher.call(list_key_page(context, target, groups, options));
  CO_RETURN_IF_ERROR(listed);
  ReadablePage page;
  page.next_start_key = std::move(listed->next_start_key);
  page.has_unknown_keys = !completeness.is_ok();
  for (KeyValuePair& entry : listed->entries) {
    Status status;
    if (entry.value.empty()) {  // Such a listing also shows a lost value as empty.
      const GroupId group = only_group.value_or(get_group(target.object, entry.key, target.layout));
      status = co_await check_value(context, dispatcher, target, group, entry.key);
    }
    if (status.code() == ErrorCode::kDataLost) {
      page.lost_keys.push_back(std::move(entry.key));
      continue;
    }
    CO_RETURN_IF_ERROR(status);
    page.entries.push_back(std::move(entry));
  }
  co_return page;
}

}  // namespace epochstore::client
