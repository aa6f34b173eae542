// The extension module epochstore._core: the C++ client with plain argument types. The public
// classes wrap it in Python; _core.pyi has the signatures.

#include <nanobind/nanobind.h>
#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

#include <algorithm>
#include <cmath>
#include <deque>

#include "basic_index.h"
#include "blocking_call.h"
#include "commit_future.h"
#include "communicator.h"
#include "dataset_rules.h"
#include "epochstore/client.h"
#include "epochstore/limits.h"
#include "epochstore/rollback.h"
#include "files.h"
#include "key_value_setter.h"

namespace epochstore::python {
namespace {

namespace nb = nanobind;
using Seconds = std::optional<double>;

std::optional<std::chrono::milliseconds> to_milliseconds(std::string_view name, Seconds seconds) {
  if (!seconds) return {};
  if (!(*seconds >= 0)) {
    raise_if_failed({ErrorCode::kInvalidArgument, std::string(name) + " is " +
                                                      std::to_string(*seconds) +
                                                      "; expected non-negative seconds"});
  }
  constexpr double kMaxSeconds = 1e9;  // Keeps deadlines in nanoseconds within 64 bits.
  return std::chrono::milliseconds(std::llround(std::ceil(std::min(*seconds, kMaxSeconds) * 1e3)));
}

std::string_view get_view(const nb::bytes& bytes) { return {bytes.c_str(), bytes.size()}; }
nb::bytes to_bytes(std::string_view text) { return nb::bytes(text.data(), text.size()); }

// nb::make_tuple() dereferences a null pointer if Python has no memory for the tuple.
template <typename... Items>
nb::tuple pack_tuple(const Items&... items) {
  PyObject* const tuple = PyTuple_Pack(sizeof...(items), nb::cast(items).ptr()...);
  if (tuple == nullptr) nb::raise_python_error();
  return nb::steal<nb::tuple>(tuple);
}

nb::object to_optional_bytes(const std::optional<std::string>& text) {
  return text ? nb::object(to_bytes(*text)) : nb::none();
}

std::vector<std::string> to_strings(const std::vector<nb::bytes>& items) {
  std::vector<std::string> strings;
  for (const nb::bytes& item : items) strings.emplace_back(get_view(item));
  return strings;
}

// Holds an object's memory through the buffer protocol, without a copy.
class BufferLease {
 public:
  BufferLease(nb::handle object, int flags) {
    if (PyObject_GetBuffer(object.ptr(), &buffer_, flags) != 0) nb::raise_python_error();
  }
  BufferLease(const BufferLease&) = delete;
  BufferLease& operator=(const BufferLease&) = delete;
  ~BufferLease() { PyBuffer_Release(&buffer_); }

  const Py_buffer& get() const { return buffer_; }

 private:
  Py_buffer buffer_{};
};

// `index` is a BasicIndex, or a uint64 array of element indexes.
Selection to_selection(nb::handle index) {
  if (nb::isinstance<BasicIndex>(index)) return nb::inst_ptr<BasicIndex>(index)->selection;
  const BufferLease lease(index, PyBUF_C_CONTIGUOUS);
  const auto* indexes = static_cast<const uint64_t*>(lease.get().buf);
  return IndexList{{indexes, indexes + lease.get().len / sizeof(uint64_t)}};
}

// Makes the blocking call `function(selection)`, without copying a BasicIndex.
template <typename Function>
void call_with_selection(nb::handle index, Function function) {
  if (nb::isinstance<BasicIndex>(index)) {
    const Selection& selection = nb::inst_ptr<BasicIndex>(index)->selection;
    return call_blocking([&] { return function(selection); });
  }
  const Selection selection = to_selection(index);
  call_blocking([&] { return function(selection); });
}

// For an array of element indexes, `buffer` has one dimension.
MutableMemoryView map_buffer(nb::handle index, const Py_buffer& buffer) {
  if (nb::isinstance<BasicIndex>(index)) return nb::inst_ptr<BasicIndex>(index)->map_buffer(buffer);
  return {
      buffer.buf, static_cast<size_t>(buffer.len), {buffer.strides, buffer.strides + buffer.ndim}};
}

nb::tuple to_tuple(const ArraySpec& spec) {
  return pack_tuple(static_cast<int>(spec.data_type), spec.element_bytes, spec.shape,
                    spec.chunk_shape, to_bytes(spec.fill_value), spec.dimension_names,
                    spec.compression.value_or(true));
}

ListOptions make_list_options(const nb::bytes& prefix, const nb::bytes& start_key) {
  return {.prefix = std::string(get_view(prefix)), .start_key = std::string(get_view(start_key))};
}

void bind_limits(nb::module_& module) {
  module.attr("MAX_NAME_BYTES") = kMaxNameBytes;
  module.attr("MAX_KEY_BYTES") = kMaxKeyBytes;
  module.attr("MAX_VALUE_BYTES") = kMaxValueBytes;
  module.attr("MAX_ATTRIBUTE_BYTES") = kMaxAttributeBytes;
  module.attr("MAX_DIMENSION_COUNT") = kMaxDimensionCount;
  module.attr("MAX_ELEMENT_BYTES") = kMaxElementBytes;
}

void bind_index(nb::module_& module) {
  nb::class_<BasicIndex>(module, "BasicIndex")
      .def_ro("is_scalar", &BasicIndex::is_scalar)
      .def_prop_ro("shape", [](const BasicIndex& self) { return nb::tuple(nb::cast(self.shape)); })
      .def("list_ranges",
           [](const BasicIndex& self) {
             const auto& [start, count, step] = self.get_hyperslab();
             nb::list ranges;
             for (size_t i = 0; i < start.size(); ++i) {
               ranges.append(pack_tuple(start[i], count[i], step[i], self.axes[i].is_reversed));
             }
             return ranges;
           })
      .def("replace_start", [](BasicIndex self, size_t axis, uint64_t start) {
        std::get<Hyperslab>(self.selection).start.at(axis) = start;
        return self;
      });
  module.def("parse_basic_index", &BasicIndex::parse, nb::arg("key").none(),
             nb::arg("array_shape"));
}

void bind_writers(nb::module_& module) {
  nb::class_<ArrayWriter>(module, "ArrayWriter")
      .def("get_spec", [](const ArrayWriter& self) { return to_tuple(self.get_spec()); })
      .def("is_spec_assumed", &ArrayWriter::is_spec_assumed)
      .def("write",
           [](ArrayWriter& self, nb::handle index, nb::handle source) {
             const BufferLease lease(source, PyBUF_STRIDES);
             auto [data, byte_count, strides] = map_buffer(index, lease.get());
             const MemoryView view{data, byte_count, std::move(strides)};
             call_with_selection(
                 index, [&](const Selection& selection) { return self.write(selection, view); });
           })
      .def("punch",
           [](ArrayWriter& self, nb::handle index) {
             call_with_selection(index,
                                 [&](const Selection& selection) { return self.punch(selection); });
           })
      .def("fetch_spec",
           [](ArrayWriter& self) { call_blocking([&] { return self.fetch_spec(); }); })
      .def("clear", [](ArrayWriter& self) { call_blocking([&] { return self.clear(); }); })
      .def("resize", [](ArrayWriter& self, const Shape& shape) {
        call_blocking([&] { return self.resize(shape); });
      });

  nb::class_<KeyValueWriter>(module, "KeyValueWriter")
      .def("put",
           [](KeyValueWriter& self, const nb::bytes& key, nb::handle value) {
             const BufferLease lease(value, PyBUF_SIMPLE);
             const std::string_view key_view = get_view(key);
             const std::string_view value_view(static_cast<const char*>(lease.get().buf),
                                               lease.get().len);
             call_blocking([&] { return self.put(key_view, value_view); });
           })
      .def("delete_keys", [](KeyValueWriter& self, const std::vector<nb::bytes>& keys) {
        const auto strings = to_strings(keys);
        call_blocking([&] { return self.delete_keys(strings); });
      });
}

void bind_epoch(nb::module_& module) {
  nb::class_<Epoch>(module, "Epoch")
      .def(
          "require_array",
          [](Epoch& self, std::string_view name, uint8_t data_type, uint32_t element_bytes,
             const Shape& shape, const Shape& chunk_shape, const nb::bytes& fill_value,
             const std::vector<std::string>& dimension_names, std::optional<bool> compression) {
            const ArraySpec spec{.data_type = static_cast<DataType>(data_type),
                                 .shape = shape,
                                 .chunk_shape = chunk_shape,
                                 .fill_value = std::string(get_view(fill_value)),
                                 .dimension_names = dimension_names,
                                 .element_bytes = element_bytes,
                                 .compression = compression};
            return call_blocking([&] { return self.require_array(name, spec); });
          },
          nb::arg("name"), nb::arg("data_type"), nb::arg("element_bytes"), nb::arg("shape"),
          nb::arg("chunk_shape"), nb::arg("fill_value"), nb::arg("dimension_names"),
          nb::arg("compression").none())
      .def("open_array",
           [](Epoch& self, std::string_view name) {
             return call_blocking([&] { return self.open_array(name); });
           })
      .def("require_key_value",
           [](Epoch& self, std::string_view name) {
             return call_blocking([&] { return self.require_key_value(name); });
           })
      .def("delete_object",
           [](Epoch& self, std::string_view name) {
             call_blocking([&] { return self.delete_object(name); });
           })
      .def("is_discarding_updates", &Epoch::is_discarding_updates)
      .def("discard_updates",
           [](Epoch& self, std::string_view reason) {
             return call_blocking([&] { return self.discard_updates(reason); });
           })
      .def("check_conflict",
           [](Epoch& self, bool uses_default_read_epoch) {
             call_blocking([&] { return self.check_conflict(uses_default_read_epoch); });
           })
      .def("list_arrays",
           [](Epoch& self) {
             nb::list arrays;
             for (const ObjectInfo& object : call_blocking([&] { return self.list_objects(); })) {
               if (object.array) arrays.append(pack_tuple(object.name, to_tuple(*object.array)));
             }
             return arrays;
           })
      .def("set_attribute",
           [](Epoch& self, std::string_view object_name, std::string_view name, uint8_t data_type,
              bool is_scalar, const nb::bytes& bytes) {
             Attribute value{.is_scalar = is_scalar, .bytes = std::string(get_view(bytes))};
             if (data_type != 0) value.data_type = static_cast<DataType>(data_type);
             call_blocking([&] { return self.set_attribute(object_name, name, value); });
           })
      .def("delete_attribute",
           [](Epoch& self, std::string_view object_name, std::string_view name) {
             call_blocking([&] { return self.delete_attribute(object_name, name); });
           })
      .def("commit", [](Epoch& self) { return call_blocking([&] { return self.commit(); }); })
      .def("commit_async",
           [](Epoch& self) {
             return call_blocking([&] { return Result<CommitFuture>(self.commit_async()); });
           })
      .def(
          "abort",
          [](Epoch& self, std::string_view reason, Seconds timeout) {
            call_blocking([&] { return self.abort(reason); }, to_milliseconds("timeout", timeout));
          },
          nb::arg("reason"), nb::arg("timeout").none());
}

void bind_readers(nb::module_& module) {
  nb::class_<ArrayReader>(module, "ArrayReader")
      .def("get_spec", [](const ArrayReader& self) { return to_tuple(self.get_spec()); })
      .def("override_fill_value",
           [](const ArrayReader& self, const nb::bytes& fill_value) {
             const std::string_view view = get_view(fill_value);
             return call_blocking([&] { return self.override_fill_value(view); });
           })
      .def("read", [](const ArrayReader& self, nb::handle index, nb::handle destination) {
        const BufferLease lease(destination, PyBUF_STRIDES | PyBUF_WRITABLE);
        const MutableMemoryView view = map_buffer(index, lease.get());
        call_with_selection(index,
                            [&](const Selection& selection) { return self.read(selection, view); });
      });

  nb::class_<KeyValueReader>(module, "KeyValueReader")
      .def("get_many",
           [](const KeyValueReader& self, const std::vector<nb::bytes>& keys) {
             const auto strings = to_strings(keys);
             nb::list values;
             for (const auto& value : call_blocking([&] { return self.get_many(strings); })) {
               values.append(to_optional_bytes(value));
             }
             return values;
           })
      .def("list_keys", [](const KeyValueReader& self, const nb::bytes& prefix,
                           const nb::bytes& start_key, bool include_values) {
        ListOptions options = make_list_options(prefix, start_key);
        options.include_values = include_values;
        const auto page = call_blocking([&] { return self.list_keys(options); });
        nb::list entries;
        for (const auto& [key, value] : page.entries) {
          entries.append(pack_tuple(to_bytes(key), to_bytes(value)));
        }
        return pack_tuple(entries, to_optional_bytes(page.next_start_key));
      });
}

// Each request is an array, an index and a destination.
void read_many(const Snapshot& snapshot, const std::vector<nb::tuple>& requests) {
  std::deque<BufferLease> leases;
  std::vector<ArrayRead> reads;
  for (const nb::tuple& request : requests) {
    const BufferLease& lease = leases.emplace_back(request[2], PyBUF_STRIDES | PyBUF_WRITABLE);
    reads.push_back({nb::cast<const ArrayReader&>(request[0]), to_selection(request[1]),
                     map_buffer(request[1], lease.get())});
  }
  call_blocking([&] { return snapshot.read_many(reads); });
}

void bind_snapshot(nb::module_& module) {
  nb::class_<Snapshot>(module, "Snapshot")
      .def("get_epoch", &Snapshot::get_epoch)
      .def("read_many", read_many)
      .def("open_array",
           [](const Snapshot& self, std::string_view name) {
             return call_blocking([&] { return self.open_array(name); });
           })
      .def("open_key_value",
           [](const Snapshot& self, std::string_view name) {
             return call_blocking([&] { return self.open_key_value(name); });
           })
      .def("list_objects",
           [](const Snapshot& self, const nb::bytes& prefix, const nb::bytes& start_key) {
             const ListOptions options = make_list_options(prefix, start_key);
             const auto page = call_blocking([&] { return self.list_objects(options); });
             nb::list entries;
             for (const ObjectInfo& object : page.entries) {
               entries.append(pack_tuple(object.name, object.array.has_value()));
             }
             return pack_tuple(entries, to_optional_bytes(page.next_start_key));
           })
      .def("get_write_epoch",
           [](const Snapshot& self, std::string_view name) {
             return static_cast<int64_t>(call_blocking([&] { return self.get_write_epoch(name); }));
           })
      .def("get_attributes",
           [](const Snapshot& self, std::string_view object_name) {
             nb::list entries;
             for (const auto& [name, value] :
                  call_blocking([&] { return self.get_attributes(object_name); })) {
               const int data_type = value.data_type ? static_cast<int>(*value.data_type) : 0;
               entries.append(pack_tuple(name, data_type, value.is_scalar, to_bytes(value.bytes)));
             }
             return entries;
           })
      .def(
          "renew",
          [](const Snapshot& self, Seconds time_to_live) {
            const auto duration = to_milliseconds("time_to_live", time_to_live);
            call_blocking([&] { return self.renew(duration); });
          },
          nb::arg("time_to_live").none())
      .def(
          "release",
          [](Snapshot& self, Seconds timeout) {
            call_blocking([&] { return self.release(); }, to_milliseconds("timeout", timeout));
          },
          nb::arg("timeout").none());
}

void bind_checkpointer(nb::module_& module) {
  nb::class_<Checkpointer>(module, "Checkpointer")
      .def("get_restart_epoch", &Checkpointer::get_restart_epoch)
      .def("open_restart",
           [](const Checkpointer& self) {
             return call_blocking([&] { return self.open_restart(); });
           })
      .def("finish_restart",
           [](Checkpointer& self) { call_blocking([&] { return self.finish_restart(); }); })
      .def("open_checkpoint",
           [](Checkpointer& self, bool incremental) {
             Checkpoint checkpoint =
                 call_blocking([&] { return self.open_checkpoint(incremental); });
             const EpochNumber number = checkpoint.epoch.get_number();
             return std::tuple(number, std::move(checkpoint.epoch), checkpoint.is_full);
           })
      .def("wait_for_checkpoint",
           [](Checkpointer& self) {
             const auto outcome = call_blocking([&] { return self.wait_for_checkpoint(); });
             // The reason can contain any bytes that a rank passed to abort().
             const nb::object reason =
                 to_bytes(outcome.abort_reason).attr("decode")("utf-8", "backslashreplace");
             return pack_tuple(outcome.epoch, outcome.is_aborted, reason);
           })
      .def("finish_run",
           [](Checkpointer& self) { call_blocking([&] { return self.finish_run(); }); });
}

using AgeRuleSeconds = std::vector<std::tuple<double, double>>;

std::vector<AgeRule> to_age_rules(const AgeRuleSeconds& rules) {
  std::vector<AgeRule> converted;
  for (const auto& [interval, duration] : rules) {
    converted.push_back({to_milliseconds("an age rule's interval", interval).value(),
                         to_milliseconds("an age rule's duration", duration).value()});
  }
  return converted;
}

double to_seconds(std::chrono::duration<double> duration) { return duration.count(); }

void bind_retention(nb::class_<Container>& container) {
  container
      .def("set_retention",
           [](const Container& self, uint32_t retain_count, const AgeRuleSeconds& rules) {
             const RetentionPolicy policy{retain_count, to_age_rules(rules)};
             call_blocking([&] { return self.set_retention(policy); });
           })
      .def(
          "set_quota",
          [](const Container& self, std::optional<uint64_t> quota_bytes) {
            call_blocking([&] { return self.set_quota(quota_bytes); });
          },
          nb::arg("quota_bytes").none())
      .def("get_quota",
           [](const Container& self) {
             const Quota quota = call_blocking([&] { return self.get_quota(); });
             return std::tuple(quota.quota_bytes, quota.used_bytes);
           })
      .def("get_retention",
           [](const Container& self) {
             const RetentionPolicy policy = call_blocking([&] { return self.get_retention(); });
             AgeRuleSeconds rules;
             for (const auto& [interval, duration] : policy.retain_by_age) {
               rules.emplace_back(to_seconds(interval), to_seconds(duration));
             }
             return std::tuple(policy.retain_count, rules);
           })
      .def("list_retained_epochs",
           [](const Container& self) {
             std::vector<std::tuple<EpochNumber, Seconds>> epochs;
             for (const auto& [epoch, time] :
                  call_blocking([&] { return self.list_retained_epochs(); })) {
               epochs.emplace_back(
                   epoch, time ? Seconds(to_seconds(time->time_since_epoch())) : std::nullopt);
             }
             return epochs;
           })
      .def("list_named_snapshots", [](const Container& self) {
        std::map<std::string, EpochNumber> epochs;
        for (const auto& [name, epoch] :
             call_blocking([&] { return self.list_named_snapshots(); })) {
          epochs[name] = epoch;
        }
        return epochs;
      });
}

void bind_pins(nb::class_<Container>& container) {
  container
      .def(
          "acquire_snapshot",
          [](const Container& self, std::optional<EpochNumber> epoch,
             const std::optional<std::string>& name, Seconds time_to_live) {
            const SnapshotOptions options{epoch, name,
                                          to_milliseconds("time_to_live", time_to_live)};
            return call_blocking([&] { return self.acquire_snapshot(options); });
          },
          nb::arg("epoch").none(), nb::arg("name").none(), nb::arg("time_to_live").none())
      .def("acquire_lease",
           [](const Container& self, uint64_t lease_id, EpochNumber epoch, double time_to_live) {
             const auto duration = to_milliseconds("time_to_live", time_to_live).value();
             call_blocking([&] { return self.acquire_lease(lease_id, epoch, duration); });
           })
      .def("renew_lease",
           [](const Container& self, uint64_t lease_id) {
             call_blocking([&] { return self.renew_lease(lease_id); });
           })
      .def(
          "release_lease",
          [](const Container& self, uint64_t lease_id, Seconds timeout) {
            call_blocking([&] { return self.release_lease(lease_id); },
                          to_milliseconds("timeout", timeout));
          },
          nb::arg("lease_id"), nb::arg("timeout").none())
      .def("open_unpinned_snapshot",
           [](const Container& self, EpochNumber epoch) {
             return call_blocking([&] { return self.open_unpinned_snapshot(epoch); });
           })
      .def("borrow_snapshot", [](const Container& self, EpochNumber epoch) {
        return call_blocking([&] { return self.borrow_snapshot(epoch); });
      });
}

void bind_container(nb::module_& module) {
  nb::class_<Container> container(module, "Container");
  bind_pins(container);
  bind_retention(container);
  container.def("get_identity", &Container::get_identity)
      .def("get_rebuild_id", &Container::get_rebuild_id)
      .def("create_separate_handle", &Container::create_separate_handle)
      .def("get_observed_epoch", &Container::get_observed_epoch)
      .def(
          "start_checkpointer",
          [](const Container& self, uint32_t rank, uint32_t size, nb::object reduce_max, bool force,
             Seconds writer_timeout, Seconds restart_time_to_live) {
            const Communicator communicator = make_communicator(rank, size, std::move(reduce_max));
            const CheckpointerOptions options{
                force, to_milliseconds("writer_timeout", writer_timeout),
                to_milliseconds("restart_time_to_live", restart_time_to_live)};
            return call_blocking([&] { return self.start_checkpointer(communicator, options); });
          },
          nb::arg("rank"), nb::arg("size"), nb::arg("reduce_max").none(), nb::arg("force"),
          nb::arg("writer_timeout").none(), nb::arg("restart_time_to_live").none())
      .def(
          "rollback",
          [](const Container& self, const Snapshot& source, uint32_t rank, uint32_t size,
             nb::object reduce_max, bool force, std::optional<uint32_t> thread_count,
             bool omit_lost) {
            const Communicator communicator = make_communicator(rank, size, std::move(reduce_max));
            const RollbackOptions options{force, thread_count, omit_lost};
            return call_blocking([&] { return rollback(self, source, communicator, options); });
          },
          nb::arg("source"), nb::arg("rank"), nb::arg("size"), nb::arg("reduce_max").none(),
          nb::arg("force"), nb::arg("thread_count").none(), nb::arg("omit_lost"))
      .def(
          "take_over",
          [](const Container& self, const std::string& run_id, bool force,
             Seconds restart_time_to_live, const nb::callable& make_result) {
            const TakeoverOptions options{.run_id = run_id,
                                          .force = force,
                                          .restart_time_to_live = to_milliseconds(
                                              "restart_time_to_live", restart_time_to_live)};
            std::optional<uint64_t> generation;
            // A signal's exception can follow a takeover that has succeeded.
            try {
              const Takeover takeover = call_blocking([&] {
                Result<Takeover> result = self.take_over(options);
                if (result.is_ok()) generation = result->owner_generation;
                return result;
              });
              return make_result(takeover.snapshot, takeover.next_epoch, takeover.owner_generation);
            } catch (const std::exception&) {
              if (generation) self.abandon_ownership(run_id, *generation);
              throw;
            }
          },
          nb::arg("run_id"), nb::arg("force"), nb::arg("restart_time_to_live").none(),
          nb::arg("make_result"))
      .def("abandon_ownership", &Container::abandon_ownership)
      .def("release_ownership",
           [](const Container& self, std::string_view run_id, uint64_t owner_generation) {
             call_blocking([&] { return self.release_ownership(run_id, owner_generation); });
           })
      .def(
          "open_epoch",
          [](const Container& self, EpochNumber epoch, const std::string& run_id, uint32_t rank,
             uint32_t writer_count, bool independent, Seconds writer_timeout,
             std::optional<EpochNumber> base_epoch, uint64_t owner_generation,
             std::optional<EpochNumber> read_epoch, bool overwrite, bool is_separate_run) {
            const EpochOptions options{
                .run_id = run_id,
                .rank = rank,
                .writer_count = writer_count,
                .independent = independent,
                .writer_timeout = to_milliseconds("writer_timeout", writer_timeout),
                .base_epoch = base_epoch,
                .owner_generation = owner_generation,
                .read_epoch = read_epoch,
                .overwrite = overwrite,
                .is_separate_run = is_separate_run};
            return call_blocking([&] { return self.open_epoch(epoch, options); });
          },
          nb::arg("epoch"), nb::arg("run_id"), nb::arg("rank"), nb::arg("writer_count"),
          nb::arg("independent"), nb::arg("writer_timeout").none(), nb::arg("base_epoch").none(),
          nb::arg("owner_generation"), nb::arg("read_epoch").none(), nb::arg("overwrite"),
          nb::arg("is_separate_run"))
      .def(
          "create_named_snapshot",
          [](const Container& self, std::string_view name, std::optional<EpochNumber> epoch) {
            return call_blocking([&] { return self.create_named_snapshot(name, epoch); });
          },
          nb::arg("name"), nb::arg("epoch").none())
      .def("delete_named_snapshot",
           [](const Container& self, std::string_view name) {
             call_blocking([&] { return self.delete_named_snapshot(name); });
           })
      .def("get_committed_epoch",
           [](const Container& self) {
             return call_blocking([&] { return self.get_committed_epoch(); });
           })
      .def("get_next_epoch",
           [](const Container& self) {
             return call_blocking([&] { return self.get_next_epoch(); });
           })
      .def(
          "wait_for_epoch",
          [](const Container& self, EpochNumber epoch, Seconds timeout) {
            const auto milliseconds = to_milliseconds("timeout", timeout);
            return call_blocking([&] { return self.wait_for_epoch(epoch, milliseconds); });
          },
          nb::arg("epoch"), nb::arg("timeout").none());
}

Client connect_client(const nb::bytes& config_path, std::optional<size_t> write_buffer_bytes,
                      Seconds unreachable_timeout, Seconds connect_timeout) {
  ClientOptions options{.should_interrupt = should_interrupt};
  options.write_buffer_bytes = write_buffer_bytes;
  options.unreachable_timeout = to_milliseconds("unreachable_timeout", unreachable_timeout)
                                    .value_or(options.unreachable_timeout);
  options.connect_timeout =
      to_milliseconds("connect_timeout", connect_timeout).value_or(options.connect_timeout);
  const std::filesystem::path path = get_view(config_path);
  return call_blocking([&] { return Client::connect(path, options); });
}

void bind_client(nb::module_& module) {
  nb::class_<Client>(module, "Client", nb::is_weak_referenceable())
      .def("get_cluster_identity", &Client::get_cluster_identity)
      .def(
          "create_container",
          [](const Client& self, std::string_view name, std::optional<uint32_t> retain_count,
             Seconds writer_timeout, Seconds stall_timeout, Seconds epoch_timeout,
             const AgeRuleSeconds& retain_by_age, bool is_replication_deferred,
             std::optional<uint64_t> quota_bytes, std::optional<std::string> code,
             std::optional<uint32_t> group_count) {
            const ContainerOptions options{
                retain_count,
                to_milliseconds("writer_timeout", writer_timeout),
                to_milliseconds("stall_timeout", stall_timeout),
                to_milliseconds("epoch_timeout", epoch_timeout),
                to_age_rules(retain_by_age),
                is_replication_deferred ? Replication::kDeferred : Replication::kImmediate,
                quota_bytes,
                std::move(code),
                group_count};
            return call_blocking([&] { return self.create_container(name, options); });
          },
          nb::arg("name"), nb::arg("retain_count").none(), nb::arg("writer_timeout").none(),
          nb::arg("stall_timeout").none(), nb::arg("epoch_timeout").none(),
          nb::arg("retain_by_age"), nb::arg("is_replication_deferred"),
          nb::arg("quota_bytes").none(), nb::arg("code").none(), nb::arg("group_count").none())
      .def("open_container",
           [](const Client& self, std::string_view name) {
             return call_blocking([&] { return self.open_container(name); });
           })
      .def("list_containers",
           [](const Client& self) { return call_blocking([&] { return self.list_containers(); }); })
      .def("get_metrics",
           [](const Client& self) { return call_blocking([&] { return self.get_metrics(); }); })
      .def("delete_container", [](const Client& self, std::string_view name, bool force) {
        call_blocking([&] { return self.delete_container(name, force); });
      });
  module.def("connect", connect_client, nb::arg("config_path"),
             nb::arg("write_buffer_bytes").none(), nb::arg("unreachable_timeout").none(),
             nb::arg("connect_timeout").none());
}

}  // namespace

NB_MODULE(_core, module) {
  // Handles that daemon threads or other modules keep until exit are not leaks.
  nb::set_leak_warnings(false);
  module.attr("VERSION") = EPOCHSTORE_VERSION;
  bind_limits(module);
  bind_index(module);
  bind_dataset_rules(module);
  bind_writers(module);
  bind_key_value_setter(module);
  bind_commit_future(module);
  bind_epoch(module);
  bind_readers(module);
  bind_snapshot(module);
  bind_communicator(module);
  bind_files(module);
  bind_checkpointer(module);
  bind_container(module);
  bind_client(module);
}

}  // namespace epochstore::python
