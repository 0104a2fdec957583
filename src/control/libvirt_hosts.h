#pragma once

#include "control/rack_links.h"
#include "proto/domains.pb.h"

namespace gangway::control {

// Asks the hosts' libvirts, through their racks' leaders: which of them could run a domain, and
// which domains they have. It keeps the last answers. Loop only.
class LibvirtHosts {
 public:
  LibvirtHosts(Records& records, LeaderTerm& term, RackLinks& racks)
      : records_(records), term_(term), racks_(racks) {}

  // ---- Where a guest could run. A guest that is no domain can run anywhere.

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
  enum class For { kMove, kBoot };
  Verdict judge(const proto::GuestDefinition& guest, const std::string& host,
                For purpose = For::kMove) const;
  // Why a host that could receive the domain in a move cannot boot it, or empty. It completes "the
  // host ...". It goes by the same answers, and does not apply to the domain's own host.
  std::string why_not_boot(const proto::GuestDefinition& guest, const std::string& host) const;

  // Why a domain can go to none of these hosts, whatever their room. The reason is empty if one
  // could
  // run it, or if the guest is no domain.
  struct Obstacle {
    std::string reason;
    bool may_pass = false;  // some hosts have not answered yet
  };
  Obstacle why_none_can_run(const proto::GuestDefinition& guest,
                            const std::vector<std::string>& hosts) const;

  // By guest: why its host would refuse to move it now. The guests of a silent host are included.
  Task<std::map<std::string, std::string>> find_unmovable(proto::DrainRecord drain);

  // ---- What is left on the hosts of a drain

  // Lists their domains, no earlier than `since`.
  Task<> list_domains(Names hosts, Time since = now());
  // The next four go by the last lists.
  std::string why_ledger_is_incomplete(const std::string& host) const;  // or may be
  std::string why_in_use(const proto::DrainRecord& drain) const;  // by what a libvirt has said
  Names silent(Names hosts, Time since) const;  // those that have given no list since then
  // What `earlier` has of a host stays, unless that host has given its list.
  std::vector<std::string> inactive_domains(const proto::DrainRecord& drain,
                                            const std::vector<std::string>& earlier = {}) const;

  bool has_libvirt(const std::string& host) const;
  bool may_run_domains(const std::string& host) const;  // with or without Gangway

 private:
  using Lacking = absl::flat_hash_map<std::string, std::string>;  // by host: why it fails one need
  struct Known {
    uint64_t digest = 0;
    Time asked;
    std::shared_ptr<const Names> answered;
    std::vector<std::shared_ptr<const Lacking>> lacking;  // only needs that some host fails
    std::vector<std::shared_ptr<const Lacking>> lacking_to_boot;
    std::vector<std::shared_ptr<const Lacking>> lacking_to_move;
    std::set<uint32_t> of_moves_alone;  // positions among the needs
    size_t move_needs = 0;              // those that were asked about after these are boot_needs
  };
  struct Listed {
    Time asked;
    std::optional<proto::LibvirtAnswer> answer;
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
  std::map<std::string, Listed> listed_;  // by host
};

}  // namespace gangway::control
