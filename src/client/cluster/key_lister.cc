#include "client/cluster/key_lister.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <list>
#include <queue>

#include "client/cluster/cluster_context.h"
#include "client/read/read_error.h"
#include "client/read/ticking_clock.h"
#include "common/coding.h"
#include "common/hash.h"
#include "epochstore/limits.h"
#include "protocol/coding/erasure_code.h"
#include "protocol/data/catalog.h"

namespace epochstore::client {
namespace {

// A page ends early at this size.
constexpr size_t kMaxPageBytes = size_t{64} << 20;
constexpr size_t kMaxPageEntryCount = size_t{1} << 20;
constexpr int kStragglerLatencyFactor = 4;

// Returns the lowest valid key above `key`; nothing if there is none.
std::optional<std::string> get_next_key(std::string key) {
  if (key.size() < kMaxKeyBytes) return key + '\0';
  key.resize(key.find_last_not_of('\xff') + 1);
  if (key.empty()) return std::nullopt;
  ++key.back();
  return key;
}

struct ListedEntry : KeyValuePair {
  uint32_t omitted_value_bytes = 0;
  uint32_t group = 0;  // Of an omitted value.
};

// The merged keys of some groups, read from one server.
struct Source {
  std::vector<GroupId> groups;
  std::optional<std::string> start_key;  // Of the next request; empty after the last key.
  std::vector<ServerId> failed_servers;
  std::optional<ServerId> server;
  std::deque<ListedEntry> entries;

  bool needs_entries() const { return entries.empty() && start_key.has_value(); }
};

class KeyLister {
 public:
  KeyLister(ClusterContext& context, ReadTarget target, std::vector<GroupId> groups,
            ListOptions options)
      : context_(context),
        target_(std::move(target)),
        options_(std::move(options)),
        group_count_(groups.size()),
        limit_(std::min<size_t>(options_.limit, kMaxPageEntryCount)),
        clock_(context.runtime, context.cluster.settings.suspect_timeout) {
    sources_.push_back({std::move(groups), std::max(options_.start_key, options_.prefix)});
  }

  Task<Result<Page<KeyValuePair>>> list_page() try {
    do {
      CO_RETURN_IF_ERROR(co_await fill_sources());
    } while (!merge_sources());
    CO_RETURN_IF_ERROR(co_await fetch_omitted_values());
    co_return std::move(page_);
  } catch (const std::bad_alloc&) {
    co_return make_allocation_error();
  }

 private:
  // The requests that fill_sources() awaits together.
  struct Round {
    Time start_time;
    size_t request_count = 0;
    size_t response_count = 0;
    std::optional<Duration> median_latency;
  };
  struct OmittedValue {
    size_t entry_index = 0;
    GroupId group;
    uint32_t byte_count = 0;
  };

  Task<Status> fetch_omitted_values() {
    size_t requested_count = 0;
    const auto source = [&](ReadItem& item) {
      if (requested_count == omitted_values_.size()) return false;
      const OmittedValue& value = omitted_values_[requested_count++];
      item = {.group = value.group,
              .key = page_.entries[value.entry_index].key,
              .byte_count = value.byte_count};
      return true;
    };
    const auto sink = [&](uint64_t number, const ItemData& data) -> Status {
      KeyValuePair& entry = page_.entries[omitted_values_[number].entry_index];
      std::optional<std::string> value;
      RETURN_IF_ERROR(data.decode_value(value));
      entry.value = std::move(value).value_or("");
      if (entry.value.size() == omitted_values_[number].byte_count) return {};
      return make_error(ErrorCode::kCorruption, "key {} was listed with {} bytes, but has {}",
                        quote_text(entry.key), omitted_values_[number].byte_count,
                        entry.value.size());
    };
    co_return co_await context_.reads.read_items(context_.direct_dispatcher, target_, source, sink);
  }

  // Returns once every source has an entry or is at its end.
  Task<Status> fill_sources() {
    while (std::ranges::any_of(sources_, &Source::needs_entries)) {
      CO_RETURN_IF_ERROR(check_memory_reserve());
      CO_RETURN_IF_ERROR(co_await assign_servers());
      std::vector<Task<Status>> requests;
      for (Source& source : sources_) {
        if (source.needs_entries()) requests.push_back(fetch_entries(source));
      }
      round_ = {.start_time = context_.runtime.get_time(), .request_count = requests.size()};
      for (const Status& status : co_await wait_for_all(std::move(requests))) {
        if (is_final_read_error(status.code())) co_return convert_request_error(target_, status);
        if (!status.is_ok()) last_error_ = status;
      }
    }
    progress_time_ = clock_.get_time();
    co_return Status();
  }

  Task<Status> assign_servers() {
    for (auto source = sources_.begin(); source != sources_.end();) {
      if (source->server) {
        ++source;
      } else if (split_source(*source)) {
        source = sources_.erase(source);
      } else {
        CO_RETURN_IF_ERROR(co_await wait_before_retry(source->groups.front()));
        for (Source& failed_source : sources_) failed_source.failed_servers.clear();
      }
    }
    co_return Status();
  }

  Task<Status> wait_before_retry(GroupId group) {
    if (is_refusal(last_error_.code()) || is_allocation_error(last_error_)) co_return last_error_;
    const Duration timeout = context_.options.unreachable_timeout;
    if (clock_.get_time() - progress_time_ >= timeout) {
      co_return make_unreadable_error(group, timeout, last_error_);
    }
    context_.runtime.get_metrics().increment("client_list_retries_total");
    has_retried_ = true;
    context_.monitor.request_refresh();
    co_await context_.runtime.sleep_for(context_.cluster.settings.heartbeat_interval);
    co_return Status();
  }

  // Appends one source per chosen server. Returns false if a group has no replica left to try.
  bool split_source(const Source& source) {
    std::map<ServerId, std::vector<GroupId>> assignments;
    for (const GroupId group : source.groups) {
      std::optional<std::tuple<bool, bool, bool, uint64_t, ServerId>> best;
      for (const wire::Member& member : context_.monitor.get_members(group)) {
        const ServerId server(member.server());
        if (std::ranges::count(source.failed_servers, server) != 0) continue;
        // A failed request does not say which group caused it, so retries divide the groups.
        const bool is_extra_request =
            source.failed_servers.empty() && last_error_.is_ok() && !assignments.contains(server);
        const std::tuple rank(context_.transport.is_bypassed(server), member.is_learner(),
                              is_extra_request, context_.runtime.generate_random(), server);
        if (!best || rank < *best) best = rank;
      }
      if (!best) return false;
      assignments[std::get<ServerId>(*best)].push_back(group);
    }
    for (auto& [server, groups] : assignments) {
      sources_.push_back({std::move(groups), source.start_key, source.failed_servers, server});
    }
    return true;
  }

  // Keys are hashed, so a source's share of a page is binomial. Four standard deviations more
  // make a second round rare.
  uint32_t get_request_limit(const Source& source) const {
    const auto remaining_count = static_cast<double>(limit_ + 1 - page_.entries.size());
    const double share = remaining_count * static_cast<double>(source.groups.size()) /
                         static_cast<double>(group_count_);
    return static_cast<uint32_t>(std::min(remaining_count, share + 4 * std::sqrt(share) + 4));
  }

  Task<Status> fetch_entries(Source& source) {
    wire::Message request;
    wire::ListRequest& body = *request.mutable_list();
    *body.mutable_view() = target_.encode_view();
    body.set_object_high(target_.object.high);
    body.set_object_low(target_.object.low);
    for (const GroupId group : source.groups) body.add_groups(group.value);
    body.set_prefix(options_.prefix);
    body.set_start_key(*source.start_key);
    body.set_limit(get_request_limit(source));
    body.set_include_values(options_.include_values);
    // At a lower bound, a later get could see another epoch than the listing.
    if (!body.view().is_lower_bound()) {
      body.set_max_page_bytes(
          static_cast<uint32_t>(kMaxPageBytes * source.groups.size() / group_count_));
    }
    body.set_may_omit_lost_keys(target_.may_omit_lost_keys);
    body.set_min_lost_name_epoch(target_.min_lost_name_epoch);
    body.set_lists_stored_objects(target_.lists_stored_objects);
    body.set_lists_stored_chunks(target_.lists_stored_chunks);

    const Response response =
        co_await call_server(*source.server, std::move(request), get_min_straggler_latency(source));
    if (response.is_ok() && ++round_.response_count == round_.request_count / 2 + 1) {
      round_.median_latency = context_.runtime.get_time() - round_.start_time;
    }
    const Status status = response.is_ok() ? accept_entries(source, *response) : response.status();
    context_.runtime.get_metrics().increment("client_listed_entries_total",
                                             static_cast<double>(source.entries.size()));
    if (!status.is_ok()) {
      context_.runtime.get_metrics().increment("client_list_failovers_total");
      source.failed_servers.push_back(*std::exchange(source.server, std::nullopt));
    }
    co_return status;
  }

  // Two members of a group may hang. Under an even overload, further attempts only add load.
  Duration get_min_straggler_latency(const Source& source) const {
    if (has_retried_ || source.failed_servers.size() >= kParityCount) return Duration::max();
    return source.failed_servers.empty() ? Duration() : context_.cluster.settings.lag_timeout;
  }

  // Fails once the server is bypassed and has had suspect_timeout to answer. After `min_latency`,
  // it also fails if the server is much slower than the others, since the page waits for all of
  // them.
  Task<Response> call_server(ServerId server, wire::Message request, Duration min_latency) {
    Completion<Response> completion;
    context_.transport.call_server(server, std::move(request), wire::Message::kListResponse,
                                   completion.make_callback());
    std::unique_ptr<Timer> timer;
    const Settings& settings = context_.cluster.settings;
    const Duration start_time = clock_.get_time();
    Callback<Duration> start_timer = [&](Duration delay) {
      timer = context_.runtime.start_timer(delay, [&] {
        const Duration elapsed = context_.runtime.get_time() - round_.start_time;
        const bool is_straggler = elapsed >= std::max(min_latency, get_straggler_latency());
        const bool is_unreachable =
            elapsed >= settings.suspect_timeout && context_.transport.is_bypassed(server);
        if (!is_straggler && !is_unreachable) return start_timer(settings.heartbeat_interval);
        // The server may be the only one left, and then deserves a whole unreachable_timeout.
        // So does one that has answered pings between the request and this silence.
        if (!is_unreachable || clock_.get_time() - start_time >= 3 * settings.suspect_timeout)
          progress_time_ = clock_.get_time();
        completion.make_callback()(
            make_error(ErrorCode::kUnavailable, "server {} does not answer", server));
      });
    };
    start_timer(2 * settings.heartbeat_interval);
    co_return co_await completion;
  }

  // With one or two requests, no majority shows the usual latency. Those listings are small.
  Duration get_straggler_latency() const {
    if (round_.median_latency) return kStragglerLatencyFactor * *round_.median_latency;
    return round_.request_count <= 2 ? Duration(2 * context_.cluster.settings.suspect_timeout)
                                     : Duration::max();
  }

  static Status accept_entries(Source& source, const Envelope& response) try {
    const wire::ListResponse& body = response.message.list_response();
    ByteReader values(response.payload.view());
    std::deque<ListedEntry> entries;
    for (const wire::ListResponse::Entry& entry : body.entries()) {
      RETURN_IF_ERROR(check_memory_reserve());
      if (entries.empty() ? entry.key() < *source.start_key : entry.key() <= entries.back().key) {
        values.set_failed();
      }
      if (entry.omitted_value_bytes() != 0 &&
          std::ranges::count(source.groups, GroupId(entry.group())) == 0) {
        values.set_failed();
      }
      entries.push_back({{entry.key(), std::string(values.read_bytes(entry.value_bytes()))},
                         static_cast<uint32_t>(entry.omitted_value_bytes()),
                         entry.group()});
    }
    if (values.has_failed() || (body.has_more() && entries.empty()) ||
        (!response.payload.empty() &&
         compute_hash64(response.payload.view()) != body.payload_checksum())) {
      return make_error(ErrorCode::kCorruption, "the key list from server {} is corrupt",
                        *source.server);
    }
    source.start_key = body.has_more() ? get_next_key(entries.back().key) : std::nullopt;
    source.entries = std::move(entries);
    source.failed_servers.clear();
    return {};
  } catch (const std::bad_alloc&) {
    return make_allocation_error();
  }

  // Returns true if the page is complete, and false if a source needs more entries first.
  bool merge_sources() {
    const auto is_later = [](const Source* left, const Source* right) {
      return left->entries.front().key > right->entries.front().key;
    };
    std::priority_queue<Source*, std::vector<Source*>, decltype(is_later)> heap(is_later);
    for (Source& source : sources_) {
      if (!source.entries.empty()) heap.push(&source);
    }
    while (!heap.empty()) {
      Source& source = *heap.top();
      heap.pop();
      ListedEntry& entry = source.entries.front();
      if (page_.entries.size() == limit_ || page_bytes_ >= kMaxPageBytes) {
        page_.next_start_key = std::move(entry.key);
        return true;
      }
      page_bytes_ += entry.key.size() + entry.value.size() + entry.omitted_value_bytes;
      if (entry.omitted_value_bytes != 0) {
        omitted_values_.push_back(
            {page_.entries.size(), GroupId(entry.group), entry.omitted_value_bytes});
      }
      page_.entries.push_back({std::move(entry.key), std::move(entry.value)});
      source.entries.pop_front();
      if (source.needs_entries()) return false;
      if (!source.entries.empty()) heap.push(&source);
    }
    return true;
  }

  ClusterContext& context_;
  const ReadTarget target_;
  const ListOptions options_;
  const size_t group_count_;
  const size_t limit_;
  std::list<Source> sources_;
  Page<KeyValuePair> page_;
  std::vector<OmittedValue> omitted_values_;  // Of `page_`.
  size_t page_bytes_ = 0;
  TickingClock clock_;
  Duration progress_time_{};  // On `clock_`.
  Status last_error_;
  bool has_retried_ = false;  // A group has failed on all its replicas.
  Round round_;
};

}  // namespace

Task<Result<Page<KeyValuePair>>> list_key_page(ClusterContext& context, ReadTarget target,
                                               std::vector<GroupId> groups, ListOptions options) {
  if (groups.empty()) co_return Page<KeyValuePair>();
  KeyLister lister(context, std::move(target), std::move(groups), std::move(options));
  co_return co_await lister.list_page();
}

Task<Result<std::vector<KeyValuePair>>> list_all_keys(ClusterContext& context, ReadTarget target,
                                                      std::vector<GroupId> groups) try {
  std::vector<KeyValuePair> entries;
  for (std::optional<std::string> start_key = ""; start_key;) {
    auto page = co_await list_key_page(
        context, target, groups,
        {.start_key = *start_key, .limit = kMaxPageEntryCount, .include_values = true});
    CO_RETURN_IF_ERROR(page);
    std::ranges::move(page->entries, std::back_inserter(entries));
    start_key = std::move(page->next_start_key);
  }
  co_return entries;
} catch (const std::bad_alloc&) {
  co_return make_allocation_error();
}

}  // namespace epochstore::client
