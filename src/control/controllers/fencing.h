#pragma once

#include "control/cluster_view.h"

namespace gangway::control {

// Collects proof that a host's guests cannot be running. That a host is unreachable is no proof.
//
// A proof is always about one boot of a host. The boot id is read before the proof is sought. A
// boot that has ended never resumes, so the proof stays true. It says nothing about a guest that
// the host took in a later boot. Loop only.
class Fencing {
 public:
  explicit Fencing(ClusterView& cluster) : cluster_(cluster) {
    cluster.is_known_off = std::bind_front(&Fencing::is_known_off, this);
  }

  // Returns the proof that the boot in which the owner took the guest has ended. It is empty if
  // there is none.
  std::string evidence(const proto::GuestRecord& guest) const {
    return evidence(guest.owner(), guest.boot_id());
  }
  std::string evidence(const std::string& host, const std::string& boot_id) const;

  // Asks the power probe about a host that is unreachable, unless that has just been done.
  void probe(const std::string& host);
  bool is_known_off(const std::string& host);  // in its present boot; it probes too
  void confirm_off(const std::string& host, const std::string& boot_id, const std::string& actor);

  // Adds to `changes` the hosts that have been found to be off.
  void step(Changes& changes);

 private:
  struct Ended {
    std::string boot_id;
    std::string evidence;
  };
  struct Probing {
    Time next;
    Duration pause{};
  };

  void note_ended(const std::string& host, Ended ended);

  ClusterView& cluster_;
  std::map<std::string, Ended> ended_;
  std::map<std::string, Probing> probing_;
  Semaphore probes_{16};
  Names found_off_;
};

}  // namespace gangway::control
