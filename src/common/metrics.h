#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

namespace epochstore {

// One node's counters and gauges, by Prometheus series name without the "epochstore_" prefix.
// Counter names end in "_total". The simulator sums them to show that rare paths ran.
class Metrics {
 public:
  using Values = std::map<std::string, double, std::less<>>;

  // The reference stays valid, so a hot path looks its series up once.
  double& get_series(std::string_view name);
  void increment(std::string_view name, double amount = 1) { get_series(name) += amount; }
  void set_gauge(std::string_view name, double value) { get_series(name) = value; }
  // Adds a sample to the histogram `name`, which ends in "_seconds".
  void observe_seconds(std::string_view name, double seconds);

  // `collector` adds series that are costly to keep current to each result of get_values().
  void set_collector(std::function<void(Values&)> collector) { collector_ = std::move(collector); }

  // Histograms appear as their _bucket, _sum and _count series.
  Values get_values() const;

 private:
  static constexpr size_t kBucketCount = 20;
  struct Histogram {
    uint64_t bucket_counts[kBucketCount] = {};
    uint64_t count = 0;
    double sum = 0;
  };

  Values values_;
  std::function<void(Values&)> collector_;
  std::map<std::string, Histogram, std::less<>> histograms_;
};

}  // namespace epochstore
