#pragma once

#include "control/fleet/rack_links.h"

namespace gangway::control {

// Says whether a host's guests cannot be running. There are two proofs: the host has registered a
// new boot, or `gangway host confirm-off` has named it. That a host is unreachable is no proof.
//
// A proof is always about one boot of a host. A boot that has ended never resumes, so the proof
// stays true. It says nothing about a guest that the host took in a later boot. Loop only.
class Fencing {
 public:
  Fencing(Records& records, LeaderTerm& term, RackLinks& racks, net::Network& network)
      : records_(records), term_(term), racks_(racks), network_(network) {}

  // Returns the proof that the boot in which the owner took the guest has ended. It is empty if
  // there is none.
  std::string evidence(const proto::GuestRecord& guest) const {
    return evidence(guest.owner(), guest.boot_id());
  }
  std::string evidence(const std::string& host, const std::string& boot_id) const;
  // What others than the host know of that boot; empty if nothing.
  const proto::PowerRecord& power_of(const std::string& host, const std::string& boot_id) const;

  // Whether the host has been confirmed off, and its daemon has not been heard from since. It may
  // have booted again out of reach, and run other domains than those of its unsettled moves.
  bool is_known_off(const std::string& host) const;
  // Whether an administrator has also said that nobody will switch it on. That word lapses when all
  // members of the store restart, since their disks may have been put back to before it was broken.
  bool stays_off(const std::string& host) const {
    return is_confirmed_since_restart(host) && power_of(host).stays_off();
  }
  // Whether, since such a restart, the host has neither been heard from nor confirmed off. It may
  // then run guests that the store has forgotten.
  bool is_unseen_since_restart(const std::string& host) const;
  // As is_known_off(), unless its address answers.
  Task<bool> is_off_now(std::string host);
  Task<bool> knock(std::string host);  // whether its address answers
  // If the host has only just been seen to boot, this waits a few seconds for it to join its rack.
  Task<> await_return(std::string host);
  // Does nothing if all of that is known already. `is_lasting` is for stays_off().
  Task<> confirm_off(std::string host, std::string boot_id, std::string actor,
                     bool is_lasting = false);
  // For each host that is not live when a store is accepted: see proto::FromBackup.
  Task<> note_backup(std::string host, uint64_t later_hosts);

  void step(const Changes& changes);

 private:
  const proto::PowerRecord& power_of(const std::string& host) const;  // in its registered boot
  etcd::Revision restarted_at() const;
  bool is_confirmed_since_restart(const std::string& host) const;
  void note_boot(const std::string& host);
  Task<bool> answers(std::string host);
  Task<> withdraw_false_proof(std::string host);

  Records& records_;
  ledger::Ledger& ledger_ = records_.ledger;
  LeaderTerm& term_;
  RackLinks& racks_;
  net::Network& network_;
  struct Boot {
    std::string id;
    bool has_power_again = false;  // although this boot was confirmed to have ended
    Time changed = Time::min();    // either of those
  };
  std::map<std::string, Boot> boots_;  // by host
  Names heard_;                        // the hosts that have been live in this term
};

}  // namespace gangway::control
