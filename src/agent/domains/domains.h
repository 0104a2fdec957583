#pragma once

#include "agent/domains/autostarts.h"
#include "agent/domains/domain_moves.h"
#include "agent/domains/start_ban.h"
#include "nova/settings.h"
#include "rack/member.h"

namespace gangway::agent {

// The parts of an agent that exist only on a host with libvirt, and its answers about that libvirt.
// It lives as long as the loop runs. Loop only.
class Domains {
 public:
  Domains(guest::DomainHost& host, HookSettings hooks, ledger::FencedLedgerClient& ledger,
          LocalGuests& guests, net::Network& network, const Path& data_dir)
      : parts_{ledger, guests, Libvirt(host), MoveFiles(host.moves_dir()),
               MoveHooks(std::move(hooks))},
        peers_(network, ledger.unfenced(), libvirt_, data_dir / "peers") {}

  void add_nova(const nova::HostSettings& settings);  // before the next
  void route(rack::Member& member, const std::string& answer_key);
  void watch(rack::Member& member);                            // once the guests are adopted
  void set_disks(DiskParts& disks) { parts_.disks = &disks; }  // before any move is settled
  MoveFiles& files() { return parts_.files; }
  DomainMoves& moves() { return moves_; }
  const DomainMoves& moves() const { return moves_; }
  const Inventory& inventory() const { return parts_.inventory; }

  Task<> examine(proto::ExaminedHost& answer);  // for `gangway doctor`

 private:
  Task<> keep_hook();
  Task<proto::LibvirtAnswer> answer(proto::AskLibvirt question);
  Task<> require_no_second_copy();
  Task<> list_unmovable(proto::LibvirtAnswer& answer);
  Task<> list_domains(proto::LibvirtAnswer& answer);
  Task<proto::Done> shut_down(proto::ShutDownDomain request);
  Task<proto::Done> label(proto::LabelDomain labels);
  Task<> list_entries(proto::ExaminedHost& answer);
  Task<proto::Done> check_award(proto::DefineDomain request);
  Task<proto::TrialStepDone> take_trial_step(proto::TrialStep step);
  Task<uint32_t> await_trial_check(std::string guest);
  std::shared_ptr<guest::LocalGuest> find(const std::string& guest) const;  // null if none

  DomainParts parts_;
  Libvirt& libvirt_ = parts_.libvirt;
  DomainMoves moves_{parts_};
  StartBan start_ban_{libvirt_, parts_.ledger.unfenced()};
  Peers peers_;
  Autostarts autostarts_{libvirt_, parts_.ledger.unfenced(), parts_.notices, peers_};
  std::shared_ptr<NovaHost> nova_;
  std::map<std::string, Semaphore> labelling_;  // by UUID
};

}  // namespace gangway::agent
