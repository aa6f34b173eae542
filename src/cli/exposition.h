#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "cli/session.h"

namespace epochstore::cli {

// Builds Prometheus text format 0.0.4, which needs each family's series to be adjacent.
class Exposition {
 public:
  // `series` lacks the "epochstore_" prefix and may have labels. `label` is empty or comes from
  // format_label().
  void add_sample(std::string_view series, std::string_view label, double value);
  std::string format_text() const;

 private:
  struct Family {
    std::string_view type;
    std::string samples;
  };
  std::map<std::string, Family> families_;
};

std::string format_label(std::string_view name, std::string_view value);

// Asks the leader and every node. Without a leader, only the nodes' series appear.
Result<std::string> collect_metrics(Session& session);

}  // namespace epochstore::cli
