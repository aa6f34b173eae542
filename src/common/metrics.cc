#include "common/metrics.h"

#include <fmt/format.h>

namespace epochstore {
namespace {

double get_bucket_bound(size_t bucket) { return 0.000125 * static_cast<double>(1U << bucket); }

template <typename Map>
Map::mapped_type& find_or_insert(Map& map, std::string_view name) {
  const auto position = map.find(name);
  return position != map.end() ? position->second : map[std::string(name)];
}

}  // namespace

double& Metrics::get_series(std::string_view name) { return find_or_insert(values_, name); }

void Metrics::observe_seconds(std::string_view name, double seconds) {
  Histogram& histogram = find_or_insert(histograms_, name);
  ++histogram.count;
  histogram.sum += seconds;
  for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
    if (seconds <= get_bucket_bound(bucket)) ++histogram.bucket_counts[bucket];
  }
}

Metrics::Values Metrics::get_values() const {
  Values values = values_;
  if (collector_) collector_(values);
  for (const auto& [name, histogram] : histograms_) {
    for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
      values[fmt::format("{}_bucket{{le=\"{}\"}}", name, get_bucket_bound(bucket))] =
          static_cast<double>(histogram.bucket_counts[bucket]);
    }
    values[name + "_bucket{le=\"+Inf\"}"] = static_cast<double>(histogram.count);
    values[name + "_count"] = static_cast<double>(histogram.count);
    values[name + "_sum"] = histogram.sum;
  }
  return values;
}

}  // namespace epochstore
