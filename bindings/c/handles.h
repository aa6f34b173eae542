#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/mutex.h"
#include "epochstore/client.h"
#include "epochstore/epochstore.h"
#include "read_queue.h"

struct epochstore_client {
  epochstore::Client client;
};

struct epochstore_container {
  epochstore::Container container;
};

struct epochstore_array_writer {
  epochstore::ArrayWriter writer;
  std::vector<const char*> dimension_names;
};

struct epochstore_key_value_writer {
  epochstore::KeyValueWriter writer;
};

struct epochstore_array_reader {
  epochstore::ArrayReader reader;
  std::vector<const char*> dimension_names;
  epochstore_snapshot* snapshot;
};

struct epochstore_key_value_reader {
  epochstore::KeyValueReader reader;
};

// Writers and readers are kept by name, so that opening one repeatedly uses no more memory.
struct epochstore_epoch {
  epochstore::Epoch epoch;
  std::optional<epochstore::Future<epochstore::Result<epochstore::CommitResult>>> pending_commit;
  std::map<std::string, epochstore_array_writer> arrays;
  std::map<std::string, epochstore_key_value_writer> key_values;
};

// The readers are immutable, so their use needs no lock.
struct epochstore_snapshot {
  epochstore::Snapshot snapshot;
  epochstore::c_api::ReadQueue read_queue;
  epochstore::Mutex mutex;
  std::map<std::string, epochstore_array_reader> arrays ABSL_GUARDED_BY(mutex);
  std::map<std::string, epochstore_key_value_reader> key_values ABSL_GUARDED_BY(mutex);
};
