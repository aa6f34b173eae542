#include "epochstore/reader.h"

#include "client/library/library_thread.h"
#include "protocol/data/catalog.h"

namespace epochstore {
namespace {

struct ObjectHandle {
  std::shared_ptr<Snapshot::State> snapshot;
  client::ReadableObject object;

  const Client::State& get_client() const { return *snapshot->client; }
  const client::SnapshotReader& get_reader() const { return *snapshot->object; }
};

template <typename Reader>
Result<Reader> open_reader(const std::shared_ptr<Snapshot::State>& snapshot,
                           Task<Result<client::ReadableObject>> task) {
  Result<client::ReadableObject> object = snapshot->client->run(std::move(task));
  RETURN_IF_ERROR(object);
  return Reader(
      std::make_shared<typename Reader::State>(ObjectHandle{snapshot, *std::move(object)}));
}

// These two own the arguments of an asynchronous call.
Task<Status> read_array(std::shared_ptr<const ObjectHandle> handle, Selection selection,
                        MutableMemoryView destination) {
  co_return co_await handle->get_reader().read(handle->object, selection, destination);
}

Task<Result<KeyValueReader::Values>> get_values(std::shared_ptr<const ObjectHandle> handle,
                                                std::vector<std::string> keys) {
  co_return co_await handle->get_reader().get_many(handle->object, keys);
}

}  // namespace

struct ArrayReader::State : ObjectHandle {};
struct KeyValueReader::State : ObjectHandle {};

const ArraySpec& ArrayReader::get_spec() const { return state_->object.array.value(); }

Status ArrayReader::read(const Selection& selection, const MutableMemoryView& destination) const {
  return state_->get_client().run(
      state_->get_reader().read(state_->object, selection, destination));
}

Future<Status> ArrayReader::read_async(const Selection& selection,
                                       const MutableMemoryView& destination) const {
  return state_->get_client().run_async(read_array(state_, selection, destination));
}

Result<ArrayReader> ArrayReader::override_fill_value(std::string_view fill_value) const {
  auto state = std::make_shared<State>(*state_);
  ArraySpec& spec = state->object.array.value();
  spec.fill_value = fill_value;
  RETURN_IF_ERROR(validate_array_spec(spec));
  return ArrayReader(std::move(state));
}

Result<std::string> KeyValueReader::get(std::string_view key) const {
  const std::string owned_key(key);
  Result<Values> values = get_many({&owned_key, 1});
  RETURN_IF_ERROR(values);
  if (std::optional<std::string>& value = values->front()) return *std::move(value);
  return make_error(ErrorCode::kNotFound, "key {} does not exist at epoch {}", quote_text(key),
                    state_->get_reader().get_epoch());
}

Result<KeyValueReader::Values> KeyValueReader::get_many(std::span<const std::string> keys) const {
  return state_->get_client().run(state_->get_reader().get_many(state_->object, keys));
}

Future<Result<KeyValueReader::Values>> KeyValueReader::get_many_async(
    std::span<const std::string> keys) const {
  return state_->get_client().run_async(get_values(state_, {keys.begin(), keys.end()}));
}

Result<Page<KeyValuePair>> KeyValueReader::list_keys(const ListOptions& options) const {
  return state_->get_client().run(state_->get_reader().list_keys(state_->object, options));
}

EpochNumber Snapshot::get_epoch() const { return state_->object->get_epoch(); }

Result<ArrayReader> Snapshot::open_array(std::string_view name) const {
  return open_reader<ArrayReader>(state_, state_->object->open_array(name));
}

Status Snapshot::read_many(std::span<const ArrayRead> reads) const {
  std::vector<Task<Status>> tasks;
  for (const auto& [array, selection, destination] : reads) {
    if (array.state_->snapshot != state_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the array of read {} belongs to another snapshot", tasks.size());
    }
    tasks.push_back(state_->object->read(array.state_->object, selection, destination));
  }
  return state_->client->run(state_->object->run_reads(std::move(tasks)));
}

Result<KeyValueReader> Snapshot::open_key_value(std::string_view name) const {
  return open_reader<KeyValueReader>(state_, state_->object->open_key_value(name));
}

Result<Page<ObjectInfo>> Snapshot::list_objects(const ListOptions& options) const {
  return state_->client->run(state_->object->list_objects(options));
}

Result<EpochNumber> Snapshot::get_write_epoch(std::string_view name) const {
  return state_->client->run(state_->object->get_write_epoch(name));
}

Result<Attributes> Snapshot::get_attributes(std::string_view object_name) const {
  return state_->client->run(state_->object->get_attributes(object_name));
}

Status Snapshot::renew(std::optional<std::chrono::milliseconds> time_to_live) const {
  return state_->client->run(state_->object->renew(time_to_live));
}

Status Snapshot::release() { return state_->client->run(state_->object->release()); }

}  // namespace epochstore
