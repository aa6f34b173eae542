#pragma once

#include "common/identifiers.h"
#include "runtime/network/credentials.h"

namespace epochstore::client {

// Tells a container from all others, also from those of other clusters.
struct ContainerIdentity {
  ClusterId cluster{};
  ContainerId container;

  bool operator==(const ContainerIdentity&) const = default;
};

}  // namespace epochstore::client
