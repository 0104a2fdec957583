#pragma once

#include <map>
#include <set>

#include "ledger/client/client.h"

namespace gangway::ledger {

// Caches what the ledger says about each open gang of this host: its settings, the hosts of this
// rack, and what each of them may fetch. Any host can become its rack's leader, so no permission to
// read memory is taken from a leader. It lives as long as the loop runs. Loop only.
//
// Answers are kept and renewed in the background, so a call that is allowed seldom waits for the
// ledger. While the store is unreachable, the last answer stands.
class Permissions {
 public:
  using Access = std::shared_ptr<const proto::GangAccess>;
  using Condition = std::function<bool(const proto::GangAccess&)>;

  explicit Permissions(Client& ledger);

  // Asks the ledger about a gang, in the background.
  void renew(const std::string& gang);

  // The last answer, or null if there is none or the gang has closed.
  Access last(const std::string& gang) const;
  // The last answer if it meets the condition, and otherwise a new one, which may not meet it
  // either. Throws Error::kDenied if the gang is not open, and Error::kUnknown if the ledger does
  // not answer.
  Task<Access> get(std::string gang, Condition is_enough = nullptr);
  Task<Access> get_new(std::string gang);

  CondVar& changed() { return changed_; }  // after every answer

 private:
  Task<> keep_current();

  Client& ledger_;
  std::map<std::string, Access> answers_;
  std::set<std::string> due_;
  Semaphore asking_;  // one question at a time, so that no answer replaces a later one
  CondVar changed_;
  CondVar became_due_;
};

}  // namespace gangway::ledger
