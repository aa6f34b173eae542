#include "protocol/coding/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <numeric>
#include <vector>

#include "common/coding.h"
#include "common/error.h"
#include "common/prefetch.h"

namespace epochstore {
namespace {

// One step's sources and outputs fit into the L1 cache.
constexpr size_t kStripeBytes = 2048;
using Stripe = std::array<char, kStripeBytes>;
alignas(64) constexpr Stripe kZeroStripe{};

// ISA-L declares its inputs as mutable, but does not write to them.
template <typename Byte>
uint8_t* cast_to_library_pointer(const Byte* bytes) {
  return reinterpret_cast<uint8_t*>(const_cast<Byte*>(bytes));
}

std::string_view get_stripe(std::string_view fragment, size_t offset, size_t byte_count) {
  return fragment.substr(std::min(offset, fragment.size()), byte_count);
}

struct ParityTransforms {
  FragmentTransform encoder;
  FragmentTransform verifier;  // Computes fragments 0 and 1 from all others.
};

const ParityTransforms& get_parity_transforms(size_t data_count) {
  // Never destroyed, because writers may run while the process exits.
  static const auto& transforms = *[] {
    std::array<uint32_t, kMaxFragmentCount> storage{};
    std::iota(storage.begin(), storage.end(), 0);
    const std::span<const uint32_t> indexes = storage;
    auto* const result = new std::vector<ParityTransforms>();
    for (size_t count = 2; count <= kMaxDataCount; ++count) {
      result->push_back({{indexes.first(count), indexes.subspan(count, kParityCount)},
                         {indexes.subspan(kParityCount, count), indexes.first(kParityCount)}});
    }
    return result;
  }();
  return transforms.at(data_count - 2);
}

}  // namespace

FragmentTransform::FragmentTransform(std::span<const uint32_t> source_indexes,
                                     std::span<const uint32_t> target_indexes)
    : source_count_(source_indexes.size()), target_count_(target_indexes.size()) {
  const size_t count = source_count_;
  EPOCHSTORE_CHECK(count != 0 && count <= kMaxDataCount && target_count_ <= kParityCount);
  // Row i of `generator` gives fragment i from the data. The inverse of the sources' rows gives the
  // data from the sources.
  std::array<uint8_t, size_t{kMaxFragmentCount} * kMaxDataCount> generator{};
  gf_gen_cauchy1_matrix(generator.data(), static_cast<int>(count + kParityCount),
                        static_cast<int>(count));
  const auto get_row = [&](uint32_t index) {
    EPOCHSTORE_CHECK(index < count + kParityCount);
    return generator.data() + index * count;
  };
  std::array<uint8_t, size_t{kMaxDataCount} * kMaxDataCount> source_rows{};
  for (size_t row = 0; row < count; ++row) {
    std::copy_n(get_row(source_indexes[row]), count, source_rows.data() + row * count);
  }
  decltype(source_rows) inverse{};
  const int error = gf_invert_matrix(source_rows.data(), inverse.data(), static_cast<int>(count));
  EPOCHSTORE_CHECK(error == 0);

  std::array<uint8_t, size_t{kParityCount} * kMaxDataCount> coefficients{};
  for (size_t target = 0; target < target_count_; ++target) {
    const uint8_t* const target_row = get_row(target_indexes[target]);
    for (size_t column = 0; column < count; ++column) {
      for (size_t row = 0; row < count; ++row) {
        coefficients[target * count + column] ^=
            gf_mul(target_row[row], inverse[row * count + column]);
      }
    }
  }
  ec_init_tables(static_cast<int>(count), static_cast<int>(target_count_), coefficients.data(),
                 tables_.data());
}

void FragmentTransform::apply(std::span<const std::string_view> sources,
                              std::span<char* const> outputs, size_t byte_count) const {
  EPOCHSTORE_CHECK(sources.size() == source_count_ && outputs.size() == target_count_);
  alignas(64) std::array<Stripe, kMaxDataCount> padded_stripes;
  std::array<uint8_t*, kMaxDataCount> source_addresses{};
  std::array<uint8_t*, kParityCount> output_addresses{};
  for (size_t offset = 0; offset < byte_count; offset += kStripeBytes) {
    const size_t stripe_bytes = std::min(kStripeBytes, byte_count - offset);
    for (size_t index = 0; index < source_count_; ++index) {
      const std::string_view stripe = get_stripe(sources[index], offset, stripe_bytes);
      const char* address = stripe.empty() ? kZeroStripe.data() : stripe.data();
      if (!stripe.empty() && stripe.size() < stripe_bytes) {
        char* const padded = padded_stripes[index].data();
        std::fill(write_bytes(padded, stripe), padded + stripe_bytes, 0);
        address = padded;
      }
      source_addresses[index] = cast_to_library_pointer(address);
    }
    for (size_t index = 0; index < target_count_; ++index) {
      output_addresses[index] = cast_to_library_pointer(outputs[index] + offset);
    }
    ec_encode_data(static_cast<int>(stripe_bytes), static_cast<int>(source_count_),
                   static_cast<int>(target_count_), cast_to_library_pointer(tables_.data()),
                   source_addresses.data(), output_addresses.data());
  }
}

bool encode_parity(std::span<const std::string_view> data,
                   std::span<char* const, kParityCount> parity, size_t byte_count) {
  const size_t data_count = data.size();
  const ParityTransforms& transforms = get_parity_transforms(data_count);
  std::array<std::string_view, kMaxFragmentCount> storage;
  const std::span stripes = storage;
  alignas(64) std::array<Stripe, kParityCount> decoded;
  for (size_t offset = 0; offset < byte_count; offset += kStripeBytes) {
    const size_t stripe_bytes = std::min(kStripeBytes, byte_count - offset);
    for (size_t index = 0; index < data_count; ++index) {
      stripes[index] = get_stripe(data[index], offset, stripe_bytes);
    }
    const std::array outputs{parity[0] + offset, parity[1] + offset};
    for (const char* const output : parity) {
      prefetch_bytes(get_stripe({output, byte_count}, offset + kStripeBytes, kStripeBytes));
    }
    transforms.encoder.apply(stripes.first(data_count), outputs, stripe_bytes);
    stripes[data_count] = {outputs[0], stripe_bytes};
    stripes[data_count + 1] = {outputs[1], stripe_bytes};
    transforms.verifier.apply(stripes.subspan(kParityCount, data_count),
                              std::array{decoded[0].data(), decoded[1].data()}, stripe_bytes);
    for (size_t index = 0; index < kParityCount; ++index) {
      const std::string_view actual(decoded[index].data(), stripe_bytes);
      const size_t padding_bytes = stripe_bytes - stripes[index].size();
      if (!actual.starts_with(stripes[index]) ||
          !actual.ends_with({kZeroStripe.data(), padding_bytes})) {
        return false;
      }
    }
  }
  return true;
}

}  // namespace epochstore
