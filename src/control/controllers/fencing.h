#pragma once

#include "control/cluster_view.h"

namespace gangway::control {

// What the power probe says of a host, unchecked. There must be a probe.
enum class Power { kOn, kOff, kUnknown };
Task<Power> ask_power_probe(const Settings& settings, std::string host);

// Collects proof that a host's guests cannot be running, and keeps it in the store. That a host is
// unreachable is no proof.
//
// A proof is always about one boot of a host. The boot id is read before the proof is sought. A
// boot that has ended never resumes, so the proof stays true. It says nothing about a guest that
// the host took in a later boot, or about whether the host is still off. Loop only.
class Fencing {
 public:
  explicit Fencing(ClusterView& cluster) : cluster_(cluster) {
    cluster.is_known_off = std::bind_front(&Fencing::is_known_off, this);
    cluster.is_off_now = std::bind_front(&Fencing::is_off_now, this);
  }

  // Returns the proof that the boot in which the owner took the guest has ended. It is empty if
  // there is none. A new boot id is the host's own word.
  std::string evidence(const proto::GuestRecord& guest) const {
    return evidence(guest.owner(), guest.boot_id());
  }
  std::string evidence(const std::string& host, const std::string& boot_id) const;
  // What others than the host know of that boot; empty if nothing.
  const proto::PowerRecord& power_of(const std::string& host, const std::string& boot_id) const;

  // Whether a host that is unreachable is known to have had power after its daemon was last heard.
  // Its domains may have been changed since, and its guard removed.
  bool is_unattended(const std::string& host) const;
  // Why the probe's "off" does not count for a host that is unreachable, or empty.
  std::string doubt_about(const std::string& host) const;

  // Asks the power probe about a host that is unreachable, and knocks at its port, unless that has
  // just been done.
  void probe(const std::string& host);
  // Whether the host is off at present. If there is a probe, it must have been asked in the last
  // few seconds, so this asks it too. An administrator's word counts until the probe says "on".
  bool is_known_off(const std::string& host);
  Task<bool> is_off_now(std::string host);  // the same, by a probe that begins after this call
  Task<> confirm_off(std::string host, std::string boot_id, std::string actor);
  // For each host that is not live when a store is accepted: see proto::FromBackup.
  Task<> note_backup(std::string host, uint64_t later_hosts);

  void step(const Changes& changes);

 private:
  struct Probing {
    Time next;
    Duration pause{};
    Time asked;
    Time answered;
    std::optional<Power> power;
    std::string doubt;
  };

  struct Asking {  // by is_off_now()
    Semaphore turn;
    uint64_t begun = 0;          // probes so far
    std::optional<Power> power;  // by the last of those
  };

  Task<Power> find_power(std::string host);
  Task<bool> can_say_on(std::string host);
  Task<bool> knock(std::string host);
  Task<> note_power(std::string host, std::string boot_id, etcd::Revision before, Power power,
                    bool runs_unheard);
  Task<> note_hang_up(std::string host);
  bool has_hung_up(const std::string& host) const;
  bool is_off_given(const std::string& host, std::optional<Power> probed) const;
  Task<> withdraw_false_proof(std::string host);
  bool is_probe_wrong(const std::string& host) const;
  Task<> try_probe(std::string host);
  Task<bool> answers(std::string host);

  ClusterView& cluster_;
  std::map<std::string, Probing> probing_;
  Semaphore probes_{16};
  std::map<std::string, Asking> asking_;
  Semaphore askers_{16};  // they queue here, and so not ahead of a restart's probe
  std::map<std::string, Time> next_trial_;  // of the probe, on a live host
  Time next_look_ = Time::min();            // at `next_trial_`
  Semaphore trials_{4};
};

}  // namespace gangway::control
