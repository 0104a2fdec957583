#pragma once

#include "control/state/records.h"

namespace gangway::control {

// Follows which domains have been isolated since a drain sent their pages for all tenants to share.
// The racks that got those pages are told to stop sharing them. Nothing of it is stored. Loop only.
class Withdrawals {
 public:
  Withdrawals(const Records& records, std::string drain);  // the records must outlive it

  void step(const Changes& changes);
  void announce(const std::string& rack, proto::Gang& gang) const;

 private:
  using Moves = std::vector<proto::Gang::Withdrawal>;

  void note_move(const std::string& key);
  void note_guest(const std::string& name);

  const Records& records_;
  const std::string drain_;
  std::map<std::string, Moves> shared_;  // by the domain's UUID
  Moves withdrawn_;
};

}  // namespace gangway::control
