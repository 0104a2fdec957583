#pragma once

#include <absl/container/flat_hash_set.h>

#include "control/state/records.h"

namespace gangway::control {

// What hosts have told one drain, or one dry run, about its domains' needs. It does no I/O.
// libvirt/checks/needs.h lists the needs. Domains share most of theirs, and so the answers.
class NeedAnswers {
 public:
  using Hosts = absl::flat_hash_set<std::string>;

  // The needs of one kind in one directory or pool. Where each domain has a directory or a device
  // of its own, a host that lacks one of them most likely lacks that storage, and so all of them.
  struct Family {
    size_t needs = 0;
    Names doubted;  // they have failed one of its needs, and met none
    Hosts trusted;  // they have met one
  };
  struct Need {
    bool is_answered_by(const std::string& host) const {
      return met.contains(host) || unmet.contains(host);
    }
    const Names& doubted() const;  // the hosts that are not expected to meet it

    std::string text;
    Family* family = nullptr;  // null unless it names a path or a volume
    size_t domains = 0;        // that have it
    Hosts met;
    std::map<std::string, std::string> unmet;  // by host: a reason that completes "the host ..."
  };
  using Needs = std::vector<Need*>;  // they live as long as this object

  // Empty for a guest that is no domain, and for one that its host has yet to describe.
  const Needs& of(const proto::GuestDefinition& guest);
  uint64_t changes() const { return changes_; }  // how often of() has found a domain changed
  // Returns whether that could change a plan. `reason` is empty if the host meets the need.
  static bool note(Need& need, const std::string& host, std::string reason);
  // For a reason that no need shows.
  void rule_out(const proto::GuestDefinition& guest, const std::string& host, std::string reason);

  // The few of a domain's needs that account for all hosts that refuse it and are not in doubt.
  // They are shared ones where possible, and account for the hosts in doubt too once those have
  // been asked.
  Needs telling(const proto::GuestDefinition& guest);
  // Why the host cannot run the domain, by some of its needs. Null if it has given no reason.
  const std::string* refusal(const proto::GuestDefinition& guest, const Needs& needs,
                             const std::string& host);
  // Domains with equal keys are refused, and are in doubt, on the same hosts for the same reasons.
  using Key = std::vector<const void*>;
  Key key_of(const proto::GuestDefinition& guest);

 private:
  struct Domain {
    uint64_t digest = 0;
    Needs needs;
    std::map<std::string, std::string> ruled_out;  // as Need::unmet
  };

  absl::node_hash_map<std::string, Family> families_;
  absl::node_hash_map<std::string, Need> needs_;
  absl::node_hash_map<std::string, Domain> domains_;  // by guest
  uint64_t changes_ = 0;
};

}  // namespace gangway::control
