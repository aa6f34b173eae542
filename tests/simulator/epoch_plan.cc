#include "simulator/epoch_plan.h"

#include <algorithm>
#include <cstring>
#include "simulated_runtime/compressible_bytes.h"

namespace epochstore::simulation {
namespace {

using Kind = Operation::Kind;

uint64_t count_elements(const Shape& shape) {
  uint64_t element_count = 1;
  for (const uint64_t length : shape) element_count *= length;
  return element_count;
}

std::string generate_bytes(Random& random, size_t size) {
  std::string bytes(round_up(size, sizeof(uint64_t)), '\0');
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = random.generate();
    std::memcpy(bytes.data() + offset, &word, sizeof word);
  }
  bytes.resize(size);
  return bytes;
}

Shape generate_shape(Random& random, const WorkloadOptions& options, size_t dimension_count) {
  const uint64_t max_length = dimension_count == 1 ? 40 : dimension_count == 2 ? 9 : 5;
  Shape shape(dimension_count);
  for (uint64_t& length : shape) {
    length = random.generate_bool(0.02) ? 0 : random.generate_between(1, max_length);
  }
  // A chunk's cells are its rows only if it has many.
  if (options.has_large_arrays && !shape.empty() && random.generate_bool(0.3)) shape.front() *= 4;
  return shape;
}

ObjectSpec generate_object_spec(Random& random, const WorkloadOptions& options) {
  if (random.generate_bool(0.4)) return std::nullopt;
  ArraySpec spec;
  spec.element_bytes =
      options.has_large_arrays
          ? random.pick_value({8U, 104U, 104U, 700U, 2500U})
          : std::min(random.pick_value({1U, 8U, 8U, 24U, 700U}), options.max_value_bytes);
  spec.data_type = spec.element_bytes == 1   ? DataType::kUint8
                   : spec.element_bytes == 8 ? DataType::kInt64
                                             : DataType::kBytes;
  spec.shape = generate_shape(random, options, random.pick_value({0, 1, 1, 1, 2, 2, 2, 3, 3}));
  for (const uint64_t length : spec.shape) {
    spec.chunk_shape.push_back(random.generate_between(length / 4 + 1, length + 1));
  }
  spec.fill_value.assign(spec.element_bytes, random.pick_value({'\0', '~'}));
  return spec;
}

class PlanGenerator {
 public:
  PlanGenerator(Random& random, const WorkloadOptions& options, EpochPlan& plan)
      : random_(random), options_(options), plan_(plan) {}

  // Returns the object's specification after the epoch, or nothing if it is deleted.
  std::optional<ObjectSpec> add_object(const std::string& name,
                                       const std::optional<ObjectSpec>& current) {
    name_ = name;
    select_ranks();
    if (!current) {
      // The object may exist after all, if the epoch that was to delete it aborts.
      if (random_.generate_bool(0.2)) {
        for (const uint32_t rank : ranks_) add_operation(rank, {.kind = Kind::kDeleteObject});
      }
      return create_object();
    }
    if (!random_.generate_bool(options_.schema_change_probability)) {
      for (const uint32_t rank : ranks_) {
        const bool should_open = *current && random_.generate_bool(0.3);
        add_operation(rank,
                      {.kind = should_open ? Kind::kOpenArray : Kind::kDeclare, .spec = *current});
        add_updates(rank, *current);
        if (*current && random_.generate_bool(options_.schema_change_probability / 4)) {
          add_operation(rank, {.kind = Kind::kClear});
          add_updates(rank, *current);
        }
      }
      return current;
    }
    plan_.changes_schema = true;
    const uint64_t choice = random_.generate_below(6);
    if (choice == 0) {
      add_operation(ranks_.front(), {.kind = Kind::kDeleteObject});
      return std::nullopt;
    }
    if (choice == 1) return replace_object(*current);
    if (choice == 2 || !*current) return clear_object(*current);
    return resize_array(**current);
  }

  void add_container_attribute() {
    name_.clear();
    select_ranks();
    update_attribute(ranks_.front());
  }

  // The first and the last rank declare a new object differently.
  void add_conflict() {
    name_ = fmt::format("conflict-{}", plan_.epoch);
    ObjectSpec spec;
    while (!spec) spec = generate_object_spec(random_, options_);
    declare_and_update(0, spec);
    spec->fill_value.front() ^= 1;
    declare_and_update(plan_.operations_by_rank.size() - 1, spec);
    plan_.has_conflict = true;
  }

 private:
  void select_ranks() {
    const auto writer_count = static_cast<uint32_t>(plan_.operations_by_rank.size());
    ranks_ = {static_cast<uint32_t>(random_.generate_below(writer_count))};
    for (uint32_t rank = 0; rank < writer_count; ++rank) {
      if (rank != ranks_.front() && random_.generate_bool(0.7)) ranks_.push_back(rank);
    }
  }

  ObjectSpec create_object() {
    plan_.changes_schema = true;
    const ObjectSpec spec = generate_object_spec(random_, options_);
    for (const uint32_t rank : ranks_) declare_and_update(rank, spec);
    return spec;
  }

  // Every rank deletes the object and declares it with another specification.
  ObjectSpec replace_object(const ObjectSpec& current) {
    for (const uint32_t rank : ranks_) {
      if (random_.generate_bool(0.3)) declare_and_update(rank, current);
      add_operation(rank, {.kind = Kind::kDeleteObject});
    }
    return create_object();
  }

  // One rank deletes the object while the others write it.
  std::optional<ObjectSpec> clear_object(const ObjectSpec& current) {
    for (const uint32_t rank : ranks_) declare_and_update(rank, current);
    add_operation(ranks_.front(), {.kind = Kind::kDeleteObject});
    if (ranks_.size() == 1 || random_.generate_bool()) declare_and_update(ranks_.front(), current);
    return current;
  }

  ObjectSpec resize_array(ArraySpec spec) {
    for (const uint32_t rank : ranks_) declare_and_update(rank, spec);
    do {
      spec.shape = generate_shape(random_, options_, spec.shape.size());
      for (const uint32_t rank : ranks_) {
        add_operation(rank, {.kind = Kind::kResize, .spec = spec});
        add_updates(rank, spec);
      }
    } while (random_.generate_bool(0.3));
    return spec;
  }

  void declare_and_update(uint32_t rank, const ObjectSpec& spec) {
    add_operation(rank, {.kind = Kind::kDeclare, .spec = spec});
    add_updates(rank, spec);
  }

  void add_updates(uint32_t rank, const ObjectSpec& spec) {
    for (uint64_t count = random_.generate_between(0, options_.max_operation_count); count > 0;
         --count) {
      if (random_.generate_bool(0.05)) {
        update_attribute(rank);
      } else if (spec) {
        update_array(rank, *spec);
      } else {
        update_key(rank);
      }
    }
  }

  void update_array(uint32_t rank, const ArraySpec& spec) {
    if (count_elements(spec.shape) == 0) return;
    Operation operation{.kind = Kind::kPunch, .selection = generate_selection(random_, spec.shape)};
    if (random_.generate_bool(0.85)) {
      operation.kind = Kind::kWrite;
      const auto* list = std::get_if<IndexList>(&operation.selection);
      const uint64_t element_count =
          list ? list->indexes.size()
               : count_elements(std::get<Hyperslab>(operation.selection).count);
      operation.data = generate_data(rank, spec.element_bytes, element_count);
    }
    add_operation(rank, std::move(operation));
  }

  void update_key(uint32_t rank) {
    Operation operation{.kind = Kind::kDeleteKey, .key = generate_key(random_, options_)};
    if (random_.generate_bool(0.7)) {
      operation.kind = Kind::kPut;
      const uint64_t max_bytes = random_.generate_bool(0.3) ? options_.max_value_bytes : 40;
      operation.data = generate_data(rank, random_.generate_between(0, max_bytes), 1);
    }
    add_operation(rank, std::move(operation));
  }

  void update_attribute(uint32_t rank) {
    add_operation(
        rank, {.kind = random_.generate_bool(0.7) ? Kind::kSetAttribute : Kind::kDeleteAttribute,
               // Attribute names coincide with keys, as generate_key() makes them.
               .key = fmt::format("{}/0", random_.generate_below(2)),
               .data = format_origin(rank)});
  }

  // Each element that is large enough starts with its origin, which a violation then shows.
  std::string generate_data(uint32_t rank, size_t element_bytes, size_t element_count) {
    std::string data =
        simulation::vary_compressibility(generate_bytes(random_, element_bytes * element_count));
    const std::string origin = format_origin(rank);
    if (origin.size() >= element_bytes) return data;
    for (size_t index = 0; index < element_count; ++index) {
      std::ranges::copy(origin, data.data() + index * element_bytes);
    }
    return data;
  }

  std::string format_origin(uint32_t rank) const {
    return fmt::format("e{}r{}o{}|", plan_.epoch, rank, plan_.operations_by_rank[rank].size());
  }

  void add_operation(uint32_t rank, Operation operation) {
    operation.object = name_;
    plan_.operations_by_rank[rank].push_back(std::move(operation));
  }

  Random& random_;
  const WorkloadOptions& options_;
  EpochPlan& plan_;
  std::string name_;
  std::vector<uint32_t> ranks_;  // Those that use the object `name_`.
};

}  // namespace

EpochPlan generate_epoch_plan(Random& random, const WorkloadOptions& options, EpochNumber epoch,
                              uint32_t writer_count, Schema& schema) {
  EpochPlan plan{.epoch = epoch, .is_independent = random.generate_bool(0.4)};
  plan.operations_by_rank.resize(writer_count);
  PlanGenerator generator(random, options, plan);
  for (const std::string& name : options.object_names) {
    if (random.generate_bool(0.25)) continue;
    std::optional<ObjectSpec> spec;
    if (const auto entry = schema.extract(name)) spec = entry.mapped();
    spec = generator.add_object(name, spec);
    if (spec) schema[name] = *spec;
  }
  if (random.generate_bool(0.1)) generator.add_container_attribute();
  if (writer_count > 1 && random.generate_bool(options.rank_failure_probability / 4)) {
    generator.add_conflict();
  }
  if (random.generate_bool(options.rank_failure_probability)) {
    plan.failure =
        random.pick_value({RankFailure::kAbort, RankFailure::kAbort, RankFailure::kDropHandle,
                           RankFailure::kHang, RankFailure::kNeverStart});
    // Only another rank's finish starts stall_timeout.
    if (writer_count == 1 && plan.failure == RankFailure::kHang) plan.failure = RankFailure::kAbort;
    plan.failing_rank = random.generate_below(writer_count);
  }
  return plan;
}

Schema extract_schema(const ContainerState& state) {
  Schema schema;
  for (const auto& [name, object] : state) {
    if (!name.empty()) schema[name] = object->spec;
  }
  return schema;
}

Selection generate_selection(Random& random, const Shape& shape) {
  const uint64_t element_count = count_elements(shape);
  if (element_count == 0 || random.generate_bool(0.15)) return select_all_elements(shape);
  if (random.generate_bool(0.25)) {
    IndexList list{std::vector<uint64_t>(random.generate_between(1, 12))};
    for (uint64_t& index : list.indexes) index = random.generate_below(element_count);
    return list;
  }
  Hyperslab hyperslab;
  const bool has_steps = random.generate_bool(0.3);
  for (const uint64_t length : shape) {
    const uint64_t start = random.generate_below(length);
    const uint64_t step = has_steps ? random.generate_between(1, 4) : 1;
    hyperslab.start.push_back(start);
    hyperslab.count.push_back(random.generate_between(1, (length - start - 1) / step + 1));
    if (has_steps) hyperslab.step.push_back(step);
  }
  return hyperslab;
}

Hyperslab select_all_elements(const Shape& shape) {
  return {.start = Shape(shape.size()), .count = shape};
}

std::string generate_key(Random& random, const WorkloadOptions& options) {
  const uint64_t index = random.generate_below(options.key_count);
  return fmt::format("{}/{}", index % 3, index / 3);
}

}  // namespace epochstore::simulation
