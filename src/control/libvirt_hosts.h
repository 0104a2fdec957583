#pragma once

#include "control/rack_links.h"
#include "proto/domains.pb.h"

namespace gangway::control {

// Asks the hosts' libvirts, through their racks' leaders, which of them could run a domain. It
// keeps the last answers. A guest that is no domain can run anywhere. Loop only.
class LibvirtHosts {
 public:
  LibvirtHosts(Records& records, LeaderTerm& term, RackLinks& racks)
      : records_(records), term_(term), racks_(racks) {}

  Task<> ask_about(std::vector<std::string> guests);
  // Asks in the background, unless the domain as it is now has been asked about since then.
  void want(const std::string& guest, Time since);
  bool knows(const proto::GuestDefinition& guest) const;
  bool is_asking() const { return is_asking_; }
  uint64_t rounds() const { return rounds_; }  // grows whenever answers have come in

  // One host's answer to each of these needs, which is not kept. Nothing if it does not answer.
  Task<std::optional<std::vector<std::string>>> ask_host(std::string host,
                                                         std::vector<std::string> needs,
                                                         Duration timeout);
  // No move is planned to that host, until the hosts are next asked about the guest.
  void rule_out(const std::string& guest, const std::string& host, std::string reason);

  struct Verdict {
    enum Answer { kCan, kCannot, kUnknown };
    Answer answer = kCan;
    std::string_view reason;  // for kCannot. It completes "the host ...", and is valid until a wait
  };
  Verdict judge(const proto::GuestDefinition& guest, const std::string& host) const;

  // Why a domain can go to none of these hosts, whatever their room. The reason is empty if one
  // could run it, or if the guest is no domain.
  struct Obstacle {
    std::string reason;
    bool may_pass = false;  // some hosts have not answered yet
  };
  Obstacle why_none_can_run(const proto::GuestDefinition& guest,
                            const std::vector<std::string>& hosts) const;

  // By guest: why its host would refuse to move it now. The guests of a silent host are included.
  Task<std::map<std::string, std::string>> find_unmovable(proto::DrainRecord drain);

 private:
  using Lacking = absl::flat_hash_map<std::string, std::string>;  // by host: why it fails one need
  struct Known {
    uint64_t digest = 0;
    Time asked;
    std::shared_ptr<const Names> answered;
    std::vector<std::shared_ptr<const Lacking>> lacking;  // only needs that some host fails
  };

  Task<std::vector<proto::LibvirtAnswer>> ask(const Names& hosts, proto::AskLibvirt question);
  Names take_turn();
  Task<> ask_for_wanted();

  Records& records_;
  LeaderTerm& term_;
  RackLinks& racks_;
  absl::flat_hash_map<std::string, Known> known_;  // by guest
  Names wanted_;
  Names asking_;
  bool is_asking_ = false;
  uint64_t rounds_ = 0;
};

}  // namespace gangway::control
