#pragma once

#include <string>
#include <string_view>

#include "protocol/schema/common.pb.h"

namespace epochstore {

// Returns an entry for ClusterStatus.problems or NodeStatus.problems; see wire::Problem.
inline wire::Problem make_problem(std::string_view kind, std::string cause, std::string remedy) {
  wire::Problem problem;
  problem.set_kind(std::string(kind));
  problem.set_cause(std::move(cause));
  problem.set_remedy(std::move(remedy));
  return problem;
}

}  // namespace epochstore
