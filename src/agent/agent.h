#pragma once

#include "agent/definition_moves.h"
#include "agent/domains/domains.h"
#include "agent/free_cores.h"
#include "agent/gauges.h"
#include "agent/moves.h"
#include "agent/staging/stagings.h"
#include "base/cpu_limiter.h"
#include "ledger/rules/proofs.h"
#include "ledger/rules/questions.h"
#include "rack/health/monitor.h"

namespace gangway::agent {

struct Settings {
  std::vector<std::string> control_hosts;
  uint64_t memory_bytes = 0;
  Path data_dir;
  Path run_dir;
  std::string boot_id;
  uint64_t machine = 0;                              // as in proto::HostRecord
  std::string answer_key = ledger::new_order_key();  // likewise
  uint32_t cores = 0;                                // likewise
  uint64_t processors = 0;                           // likewise
  Path arrivals_log;                                 // optional
  guest::Settings guests;
  std::shared_ptr<guest::DomainHost> libvirt;  // null if this host's domains are not to be moved
  Path unmanaged_libvirt;  // libvirt's folder in /run, if the configuration is silent about libvirt
  Path system_root;        // for describe_system(); empty if other hosts share this one's system
  HookSettings hooks;
  std::optional<nova::HostSettings> nova;
  CpuLimiter* cpu_limiter = nullptr;            // to keep at what the drains allow; optional
  decltype(&make_gauges) gauges = make_gauges;  // which take the whole process for this one host
  // For dedup::CacheBudget.
  uint64_t cache_bytes = 256 * kMiB;
  std::shared_ptr<dedup::CacheHolder> cache_holder = nullptr;
  bool cache_borrows = cache_holder != nullptr;  // the memory that no guest has
  dedup::StagingLimits staging_limits;
  bool scrubs = true;  // false in tests whose damage must stay until a move meets it
};

// The daemon of a host with guests. It makes the host's guests agree with the ledger, runs this
// host's end of each move, and is a member of the rack. It lives as long as the loop runs. Loop
// only.
class Agent {
 public:
  Agent(net::Network& network, Settings settings);
  Task<> run();
  MoveFiles* move_files() { return domains_ ? &domains_->files() : nullptr; }

 private:
  std::unique_ptr<Domains> open_domains();
  void route(net::Router& router);
  proto::LastWork last_work(const proto::AskLastWorkOnHost& request) const;
  Task<> follow_cpu_limit();

  const Settings settings_;
  ledger::QuestionCheck surveys_{settings_.answer_key};
  ledger::Client ledger_;
  Registration registration_;
  vault::Vault vault_;
  ledger::FencedLedgerClient fenced_ledger_;
  FreeCores free_cores_;
  rack::Member member_;
  rack::HealthMonitor health_{member_, settings_.gauges(member_, vault_)};
  LocalGuests guests_;
  dedup::CacheBudget cache_budget_{settings_.cache_bytes,
                                   [this] { return settings_.cache_borrows ? guests_.room() : 0; },
                                   settings_.cache_holder.get()};
  dedup::Service dedup_;
  move::Host move_host_{fenced_ledger_, member_, cache_budget_};
  VaultReconciler vault_reconciler_;
  const std::unique_ptr<Domains> domains_;  // null on a host without libvirt
  GuestReconciler reconciler_{fenced_ledger_, guests_, vault_reconciler_, registration_,
                              domains_ ? &domains_->moves() : nullptr};
  const std::unique_ptr<LocalDisks> disks_ =  // likewise
      domains_
          ? std::make_unique<LocalDisks>(move_host_, *settings_.libvirt, dedup_, settings_.run_dir)
          : nullptr;
  Moves moves_{move_host_,  vault_,      dedup_,
               guests_,     reconciler_, domains_ ? &domains_->moves() : nullptr,
               disks_.get()};
  std::optional<DefinitionMoves> definitions_;  // on a host with libvirt
  Stagings stagings_{move_host_, vault_, dedup_, guests_, disks_ ? &disks_->parts() : nullptr};
};

}  // namespace gangway::agent
