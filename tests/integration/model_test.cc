// Random operations through the public API, compared with an in-memory model at every epoch.
#include <map>
#include <random>

#include "integration/cluster_fixture.h"
#include "simulated_runtime/object_names.h"

namespace epochstore::integration {
namespace {

constexpr uint32_t kRankCount = 3;

struct ModelObject {
  std::optional<ArraySpec> array;
  std::map<Shape, int32_t> elements;  // By coordinates.
  std::map<std::string, std::string> values;
  Attributes attributes;
};
using Model = std::map<std::string, ModelObject>;

std::vector<Shape> list_coordinates(const Hyperslab& slab) {
  std::vector<Shape> all_coordinates = {{}};
  for (size_t dimension = 0; dimension < slab.count.size(); ++dimension) {
    for (const Shape& prefix : std::exchange(all_coordinates, {})) {
      for (uint64_t index = 0; index < slab.count[dimension]; ++index) {
        all_coordinates.emplace_back(prefix).push_back(slab.start[dimension] +
                                                       index * slab.step[dimension]);
      }
    }
  }
  return all_coordinates;
}

Hyperslab select_all(const Shape& shape) {
  return {Shape(shape.size(), 0), shape, Shape(shape.size(), 1)};
}

class ModelTest : public ClusterTest, public testing::WithParamInterface<uint64_t> {
 protected:
  uint64_t generate_below(uint64_t limit) { return random_() % limit; }

  Shape generate_shape(size_t dimension_count) {
    Shape shape(dimension_count);
    for (uint64_t& length : shape) length = generate_below(13);
    return shape;
  }

  std::pair<Selection, std::vector<Shape>> generate_selection(const Shape& shape) {
    const std::vector<Shape> all_coordinates = list_coordinates(select_all(shape));
    if (all_coordinates.empty()) return {select_all(shape), {}};
    if (generate_below(2) == 0) {
      IndexList list;
      std::vector<Shape> coordinates;
      for (uint64_t count = generate_below(60), index = 0; count != 0; --count) {
        index = (generate_below(3) == 0 ? random_() : index + 1) % all_coordinates.size();
        list.indexes.push_back(index);
        coordinates.push_back(all_coordinates[index]);
      }
      return {list, coordinates};
    }
    Hyperslab slab;
    for (const uint64_t length : shape) {
      const uint64_t start = slab.start.emplace_back(generate_below(length / 2 + length % 2));
      const uint64_t step = slab.step.emplace_back(1 + generate_below(2));
      slab.count.push_back(1 + generate_below((length - 1 - start) / step + 1));
    }
    return {slab, list_coordinates(slab)};
  }

  // Every rank makes the same catalog change.
  void change_catalog(std::vector<Epoch>& ranks, Model& model) {
    const std::string& name = names_[generate_below(names_.size())];
    if (!model.contains(name)) {
      create_object(ranks, name, model[name]);
    } else if (ModelObject& object = model[name]; object.array && generate_below(3) != 0) {
      const Shape shape = generate_shape(object.array->shape.size());
      for (Epoch& rank : ranks) ASSERT_OK(rank.open_array(name)->resize(shape));
      object.array->shape = shape;
      std::erase_if(object.elements, [&](const auto& element) {
        return !std::ranges::equal(element.first, shape, std::less());
      });
    } else {
      for (Epoch& rank : ranks) ASSERT_OK(rank.delete_object(name));
      model.erase(name);
    }
  }

  void create_object(std::vector<Epoch>& ranks, const std::string& name, ModelObject& object) {
    if (generate_below(3) == 0) {
      for (Epoch& rank : ranks) ASSERT_OK(rank.require_key_value(name));
      return;
    }
    ArraySpec spec{DataType::kInt32, generate_shape(generate_below(4))};
    spec.fill_value.assign(sizeof(int32_t), static_cast<char>(generate_below(3)));
    if (generate_below(4) != 0) {
      spec.chunk_shape.resize(spec.shape.size());
      for (uint64_t& length : spec.chunk_shape) length = 1 + generate_below(5);
    }
    for (Epoch& rank : ranks) object.array = rank.require_array(name, spec)->get_spec();
  }

  void update_array(Epoch& rank, const std::string& name, ModelObject& object) {
    const auto [selection, coordinates] = generate_selection(object.array->shape);
    ArrayWriter array = *rank.open_array(name);
    if (generate_below(5) == 0) {
      ASSERT_OK(array.punch(selection));
      for (const Shape& element : coordinates) object.elements.erase(element);
      return;
    }
    std::vector<int32_t> values;
    for (const Shape& element : coordinates) {
      object.elements[element] = values.emplace_back(static_cast<int32_t>(random_()));
    }
    ASSERT_OK(array.write(selection, make_view(values)));
  }

  void update_object(Epoch& rank, Model& model) {
    if (model.empty()) return;
    auto& [name, object] =
        *std::next(model.begin(), static_cast<int>(generate_below(model.size())));
    const std::string key = fmt::format("{}/{}", generate_below(2), generate_below(12));
    const std::string value(generate_below(40), static_cast<char>('a' + generate_below(26)));
    const uint64_t choice = generate_below(12);
    if (choice == 0) {
      ASSERT_OK(rank.set_attribute(name, key, object.attributes[key] = {.bytes = value}));
    } else if (choice == 1) {
      ASSERT_OK(rank.delete_attribute(name, key));
      object.attributes.erase(key);
    } else if (object.array) {
      update_array(rank, name, object);
    } else if (choice < 4) {
      ASSERT_OK(rank.require_key_value(name)->delete_key(key));
      object.values.erase(key);
    } else {
      ASSERT_OK(rank.require_key_value(name)->put(key, object.values[key] = value));
    }
  }

  // Updates apply in rank order. A catalog change follows updates only where there is one rank,
  // since it does not erase what other ranks write in the same epoch.
  void write_epoch(std::vector<Epoch>& ranks, Model& model) {
    for (uint64_t count = generate_below(names_.size() / 4 + 3); count != 0; --count) {
      change_catalog(ranks, model);
    }
    for (Epoch& rank : ranks) {
      for (uint64_t count = generate_below(5 * names_.size()); count != 0; --count) {
        update_object(rank, model);
        if (ranks.size() == 1 && generate_below(5) == 0) change_catalog(ranks, model);
      }
    }
  }

  void check_array(const Snapshot& snapshot, const std::string& name, const ModelObject& object) {
    int32_t fill_value = 0;
    std::memcpy(&fill_value, object.array->fill_value.data(), sizeof fill_value);
    const auto get_expected = [&](const std::vector<Shape>& coordinates) {
      std::vector<int32_t> values;
      for (const Shape& element : coordinates) {
        values.push_back(object.elements.contains(element) ? object.elements.at(element)
                                                           : fill_value);
      }
      return values;
    };
    EXPECT_EQ(*read_array<int32_t>(snapshot, name),
              get_expected(list_coordinates(select_all(object.array->shape))));
    const auto [selection, coordinates] = generate_selection(object.array->shape);
    std::vector<int32_t> values(coordinates.size());
    const MutableMemoryView view{values.data(), values.size() * sizeof(int32_t)};
    ASSERT_OK(Status(snapshot.open_array(name)->read_async(selection, view).get()));
    EXPECT_EQ(values, get_expected(coordinates));
  }

  void check_values(const KeyValueReader& reader, const ModelObject& object) {
    ListOptions options{.prefix = generate_below(2) == 0 ? "" : "1/",
                        .limit = static_cast<uint32_t>(1 + generate_below(6)),
                        .include_values = true};
    std::vector<KeyValuePair> expected;
    for (const auto& [key, value] : object.values) {
      if (key.starts_with(options.prefix)) expected.push_back({key, value});
    }
    std::vector<KeyValuePair> listed;
    for (std::optional<std::string> start_key = ""; start_key;) {
      options.start_key = *start_key;
      const Page<KeyValuePair> page = *reader.list_keys(options);
      ASSERT_EQ(page.entries.size(),
                std::min<size_t>(options.limit, expected.size() - listed.size()));
      listed.insert(listed.end(), page.entries.begin(), page.entries.end());
      start_key = page.next_start_key;
    }
    EXPECT_EQ(listed, expected);

    std::vector<std::string> keys;
    KeyValueReader::Values values;
    for (int index = 0; index < 12; ++index) {
      const auto entry = object.values.find(keys.emplace_back(fmt::format("0/{}", index)));
      values.push_back(entry != object.values.end() ? std::optional(entry->second) : std::nullopt);
    }
    EXPECT_EQ(*reader.get_many(keys), values);
  }

  void check_epoch(EpochNumber epoch, const Model& model) {
    SCOPED_TRACE(fmt::format("epoch {}", epoch));
    const Snapshot snapshot = *container_->acquire_snapshot({.epoch = epoch});
    const Page<ObjectInfo> page = *snapshot.list_objects();
    ASSERT_EQ(page.entries.size(), model.size());
    for (auto listed = page.entries.begin(); const auto& [name, object] : model) {
      SCOPED_TRACE(name);
      ASSERT_EQ(listed->name, name);
      ASSERT_EQ((listed++)->array, object.array);
      EXPECT_EQ(*snapshot.get_attributes(name), object.attributes);
      if (object.array) {
        check_array(snapshot, name, object);
      } else {
        check_values(*snapshot.open_key_value(name), object);
      }
    }
  }

  // Few objects have long histories; many objects include similar names of every length.
  static std::vector<std::string> generate_names() {
    simulation::Random random(GetParam());
    return simulation::generate_object_names(random, GetParam() % 4 == 2 ? 60 : 5);
  }

  std::mt19937_64 random_{GetParam()};
  const std::vector<std::string> names_ = generate_names();
};

TEST_P(ModelTest, EveryRetainedEpochMatchesBeforeAndAfterAllNodesAreKilled) {
  std::vector<Container> containers = {
      *container_, *connect({.write_buffer_bytes = 64 << 10}).open_container("test")};
  std::map<EpochNumber, Model> retained;
  std::vector<Snapshot> pins;
  Model model;
  for (EpochNumber epoch = 1; epoch <= 80; epoch += 1 + generate_below(2)) {
    const uint32_t rank_count = generate_below(2) == 0 ? 1 : kRankCount;
    std::vector<Epoch> ranks;
    for (uint32_t rank = 0; rank < rank_count; ++rank) {
      const Container& container = containers[generate_below(containers.size())];
      ranks.push_back(*container.open_epoch(epoch, {"run", rank, rank_count}));
    }
    Model next_model = model;
    write_epoch(ranks, next_model);
    ASSERT_FALSE(HasFailure());

    const bool is_aborted = generate_below(6) == 0;
    for (size_t rank = 1; rank < ranks.size(); ++rank)
      static_cast<void>(ranks[rank].commit_async());
    if (is_aborted) ASSERT_OK(ranks.front().abort());
    for (Epoch& rank : ranks) {
      ASSERT_EQ(rank.commit().status().code(),
                is_aborted ? ErrorCode::kEpochAborted : ErrorCode::kOk);
    }
    if (is_aborted) continue;
    model = next_model;
    check_epoch(epoch, model);
    if (generate_below(2) == 0) continue;
    pins.push_back(*container_->acquire_snapshot());
    retained[epoch] = model;
  }
  ASSERT_GE(retained.size(), 5);
  for (const auto& [epoch, expected] : retained) check_epoch(epoch, expected);
  for (const cluster::NodeId node : cluster_->list_nodes()) ASSERT_OK(cluster_->kill_node(node));
  ASSERT_OK(cluster_->start());
  for (const auto& [epoch, expected] : retained) check_epoch(epoch, expected);
  check_epoch(*container_->get_committed_epoch(), model);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ModelTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace epochstore::integration
