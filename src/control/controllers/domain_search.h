#pragma once

#include "control/cluster_view.h"

namespace gangway::control {

// Asks every live host whether its libvirt runs some domains. Others start and migrate domains too,
// so the ledger cannot say. Loop only.
class DomainSearch {
 public:
  explicit DomainSearch(ClusterView& cluster) : cluster_(cluster) {}

  struct Result {
    Time asked;
    Time ended;
    std::shared_ptr<const Names> answered;  // nothing is known of any other host
    Names running;                          // these four as in proto::LibvirtAnswer
    Names guarded;
    Names defined;
    std::shared_ptr<const std::map<std::string, uint64_t>> former_hosts;  // by those that know
  };
  // Returns a search that began no earlier than `since`, and has only just ended. It is valid until
  // a wait. If there is none, this returns null, and one is made in the background.
  const Result* find(const proto::GuestRecord& guest, Time since);

 private:
  Task<> search_for_wanted();
  Task<> search(std::vector<std::string> uuids);

  ClusterView& cluster_;
  Names wanted_;  // these two by UUID
  std::map<std::string, Result> results_;
  bool is_searching_ = false;
};

}  // namespace gangway::control
