#pragma once

#include <memory>

#include "client/epoch/sessions.h"
#include "epochstore/client.h"

namespace epochstore::client {

// Reports a commit_async() on standard error if it fails and the application never receives the
// failure: when the last handle that could deliver it is destroyed, or when the process exits.
// exit() first waits for the decision, since the epoch's batches may not have been sent yet.
class CommitWatch {
 public:
  CommitWatch(const std::shared_ptr<Client::State>& client, std::shared_ptr<RankSession> rank);
  CommitWatch(const CommitWatch&) = delete;
  CommitWatch& operator=(const CommitWatch&) = delete;
  ~CommitWatch();

  // Returns the future for one call of commit_async(). It keeps `watch` alive.
  static Future<Result<CommitResult>> make_future(const std::shared_ptr<CommitWatch>& watch);
  // `outcome` is about to be returned to the application.
  void observe_outcome(const Result<CommitResult>& outcome) const;

  struct State;

 private:
  std::shared_ptr<State> state_;
};

}  // namespace epochstore::client
