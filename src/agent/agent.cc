#include "agent/agent.h"

#include <spdlog/spdlog.h>

#include "agent/compression_trials.h"
#include "agent/cpu_limit.h"
#include "agent/disks/leftovers.h"
#include "agent/examination.h"
#include "agent/images/host_name.h"
#include "agent/images/off_rack_holder.h"
#include "agent/local_system.h"
#include "agent/standstills.h"
#include "agent/survey.h"
#include "agent/unmanaged_libvirt.h"
#include "base/lists.h"
#include "ledger/rules/answers.h"
#include "ledger/rules/domains.h"
#include "replication/service.h"

namespace gangway::agent {
namespace {

using net::Allow;
using net::Call;

// What one core sends or receives, with all the work of a move. The coordinator plans by it.
constexpr uint64_t kBytesPerCoreSecond = 30'000'000;

dedup::Residents as_residents(const std::vector<std::shared_ptr<guest::LocalGuest>>& local_guests) {
  dedup::Residents residents;
  for (const auto& local_guest : local_guests) residents.push_back(move::as_resident(local_guest));
  return residents;
}

proto::HostRecord record_of(net::Network& network, const Settings& settings) {
  proto::HostRecord host;
  host.set_name(network.identity().name);
  host.set_rack(network.identity().rack);
  host.set_address(network.address());
  host.set_memory_bytes(settings.memory_bytes);
  host.set_boot_id(settings.boot_id);
  host.set_machine(settings.machine);
  host.set_version(GANGWAY_VERSION);
  host.set_protocol(net::kProtocolVersion);
  host.set_cores(settings.cores);
  host.set_processors(settings.processors);
  host.set_answer_key(settings.answer_key);
  host.set_has_libvirt(settings.libvirt != nullptr);
  host.set_has_unmanaged_libvirt(has_libvirt_in(settings.unmanaged_libvirt));
  return host;
}

// The ledger takes a new boot id for proof that the guests of the old one have stopped.
void check_boot_id(const Settings& settings, bool has_guests) {
  const Path file = settings.run_dir / "boot-id";
  if (has_guests && exists(file) && read_file(file) != settings.boot_id) {
    throw Error(Error::kInvalid,
                "the boot id has changed from {}, but guests of that boot still run here; put "
                "boot_id_file back, or reboot this host",
                read_file(file));
  }
  if (!has_guests) replace_unsynced_file(file, settings.boot_id);
}

}  // namespace

Agent::Agent(net::Network& network, Settings settings)
    : settings_(std::move(settings)),
      ledger_(network, settings_.control_hosts, settings_.data_dir / "store-mark"),
      registration_(
          ledger_, [this, &network] { return record_of(network, settings_); },
          [this] { return reconciler_.find_unmanaged(); }),
      vault_(settings_.data_dir / "vault"),
      fenced_ledger_(ledger_, {network.identity().name, settings_.boot_id},
                     settings_.data_dir / "epochs"),
      member_(network, ledger_,
              [this] {
                proto::HostHealth health;
                health.set_disk_free_bytes(vault_.free_bytes() + dedup_.staging_disk().bytes());
                health.set_bytes_per_second(compute().max_threads() * kBytesPerCoreSecond);
                return health;
              }),
      guests_(settings_.run_dir, settings_.guests, settings_.memory_bytes, settings_.libvirt.get()),
      dedup_(
          vault_, member_, settings_.arrivals_log,
          [this] { return as_residents(guests_.running()); }, cache_budget_,
          settings_.staging_limits),
      vault_reconciler_(vault_, member_, fenced_ledger_, dedup_, guests_, settings_.scrubs),
      domains_(open_domains()) {
  replication::serve(vault_, member_, [this](auto log, auto extent, auto label) {
    return dedup_.note_mirrored(std::move(log), extent, std::move(label));
  });
  serve_off_rack_copies(vault_, member_, move_host_.sent_log);
  route(network.router());
  if (domains_ && settings_.nova) domains_->add_nova(*settings_.nova);
  if (domains_) domains_->route(member_, settings_.answer_key);
  ledger_.former_names = note_name(settings_.data_dir / "names", network.identity().name, vault_);
  ledger_.stored_gangs = [this] {
    std::set<std::string> gangs;
    for (const auto& log : vault_.logs()) gangs.insert(log->gang());
    return gangs;
  };
  ledger_.on_store_changed = [this] {
    member_.leave();
    registration_.on_store_changed();
  };
}

std::unique_ptr<Domains> Agent::open_domains() {
  if (!settings_.libvirt) return nullptr;
  settings_.libvirt->undo_forgotten(settings_.run_dir);
  return std::make_unique<Domains>(*settings_.libvirt, settings_.hooks, fenced_ledger_, guests_,
                                   member_.network(), settings_.data_dir);
}

void Agent::route(net::Router& router) {
  transfer::PageSender::route(router);
  move::DestinationMove::route(router);
  move::Precopy::route(router);
  if (domains_) {
    disks_->route(router, moves_.is_ready);
    domains_->set_disks(disks_->parts());
    definitions_.emplace(move_host_, reconciler_, domains_->moves(), *disks_)
        .route(router, moves_.is_ready);
  }
  router.on<proto::MoveOrder>(Allow::kOwnRack, [this](auto& order, Call& call) {
    member_.require_leader(call);
    if (order.stage()) return stagings_.send(order, call.connection);
    stagings_.stop_passes_over(order.guest());
    return moves_.send(order);
  });
  router.on<proto::BeginMove>(Allow::kHosts, [this](auto& request, Call& call) {
    return moves_.receive(request, call.connection);
  });
  router.on<proto::Reconcile>(Allow::kOwnRack,
                              [this](auto& request, Call& call) -> Task<proto::Done> {
                                member_.require_leader(call);
                                if (request.guest().empty()) {
                                  vault_reconciler_.wake();
                                  co_await reconciler_.reconcile_all();
                                } else {
                                  reconciler_.reconcile_soon(request.guest());
                                }
                                co_return proto::Done();
                              });
  router.on<proto::CheckIn>(Allow::kHosts, [this](auto&, Call&) -> Task<proto::Registration> {
    proto::Registration own;
    own.mutable_host()->set_boot_id(settings_.boot_id);
    co_return own;
  });
  if (!domains_) {
    router.on<proto::AskPeer>(Allow::kHosts, [this](auto&, Call&) -> Task<proto::PeerAnswer> {
      const proto::LibvirtAnswer own = list_unmanaged_domains(settings_.unmanaged_libvirt);
      if (own.has_inventory() && own.inventory().domains().empty()) co_return proto::PeerAnswer();
      throw Error(Error::kUnknown, "it may run domains, but has no `libvirt_uri`");
    });
    router.on<proto::AskLibvirtOnHost>(
        Allow::kOwnRack, [this](auto& request, Call& call) -> Task<proto::LibvirtAnswer> {
          member_.require_leader(call);
          proto::LibvirtAnswer reply = list_unmanaged_domains(settings_.unmanaged_libvirt);
          reply.set_host(member_.name());
          ledger::sign_answer(request.question(), settings_.answer_key, reply);
          co_return reply;
        });
  }
  router.on<proto::AskLastWorkOnHost>(
      Allow::kOwnRack, [this](auto& request, Call&) -> Task<proto::LastWork> {
        proto::LastWork work = last_work(request);
        if (request.list_logs()) dedup_.list_logs(work);
        if (!request.list_running()) co_return work;
        list_running(guests_, *work.add_running());
        const auto describe = [&] {
          describe_system(*work.mutable_running(0), settings_.system_root);
        };
        if (!settings_.system_root.empty()) co_await blocking().run(describe);
        co_return work;
      });
  router.on<proto::ExamineHost>(Allow::kOwnRack, [this](auto& request, Call& call) {
    member_.require_leader(call);
    return examine({settings_, member_, vault_, guests_, domains_.get()}, request.question());
  });
  router.on<proto::SurveyHost>(
      Allow::kOwnRack, [this](auto& request, Call& call) -> Task<proto::SurveyReply> {
        member_.require_leader(call);
        surveys_.require_signed(request.survey());
        proto::Survey asked = request.survey();
        if (asked.has_staged_gang()) {  // for the secrets of the tenants that this host has staged
          ledger::Permissions::Access access;
          co_await try_await(member_.permissions().get_new(asked.staged_gang().id()), access);
          if (access) *asked.mutable_staged_gang() = access->gang();
        }
        auto reply = co_await survey(guests_.running(), asked, move_host_.full_reads);
        co_await try_await(add_staged_samples(dedup_, request.survey(), reply));
        for (proto::GuestSurvey& guest : *reply.mutable_guests())
          guest.set_has_hook(!settings_.hooks.before_move.empty());
        if (const auto free = free_cores_.lately())
          (*reply.mutable_free_cores())[member_.name()] = *free;
        co_return reply;
      });
}

// Only work that a move or an image can run out of counts: not scrubbing, hashing or failed tries.
proto::LastWork Agent::last_work(const proto::AskLastWorkOnHost& request) const {
  Time latest = vault_reconciler_.worked_at();
  for (const auto& log : vault_.logs()) {
    if (!request.has_only() || has(request.only().gangs(), log->gang()))
      latest = std::max(latest, log->written_at());
  }
  for (const auto& local_guest : guests_.all()) {
    const auto is_its = [&](const std::string& name) {
      return ledger::answers_to(local_guest->definition(), name);
    };
    if (!request.has_only() || std::ranges::any_of(request.only().guests(), is_its))
      latest = std::max(latest, local_guest->swept_at());
  }
  if (disks_) {
    for (const auto& [guest, at] : disks_->parts().worked_at()) {
      if (!request.has_only() || has(request.only().guests(), guest)) latest = std::max(latest, at);
    }
  }
  proto::LastWork work;
  if (latest != Time() && now() < latest + 1h) work.set_ms_ago((now() - latest) / 1ms);
  return work;
}

Task<> Agent::follow_cpu_limit() {
  for (;;) {
    settings_.cpu_limiter->set_limit(cpu_limit(member_.view(), usable_cores()));
    co_await member_.changed().wait();
  }
}

Task<> Agent::run() {
  spawn("watching the vault", vault_.watch([this] {
    registration_.set_disk_failed(!vault_.disk().fault().empty());
    vault_reconciler_.wake(/*verify_all=*/true);
  }));
  co_await guests_.adopt_all();
  check_boot_id(settings_, !guests_.all().empty());
  if (domains_) domains_->watch(member_);
  if (!guests_.all().empty()) co_await try_await(member_.find_grantor());
  co_await registration_.make();
  moves_.is_ready = true;
  std::set<std::string> adopted = guests_.emulated();
  if (domains_) adopted.merge(domains_->moves().fenced_guests());
  for (const std::string& guest : adopted) reconciler_.reconcile_soon(guest);
  spawn("joining the rack", member_.run());
  spawn("reporting guests that do not run",
        report_standstills(member_, guests_, reconciler_, domains_.get()));
  if (disks_) {
    remove_leftovers(disks_->parts(), settings_.guests.keep_old_disks);
    spawn("removing torn disks", keep_removing_torn_disks(disks_->parts(), [this](uint64_t move) {
            return disks_->is_arriving(move) || domains_->moves().has_file_of(move);
          }));
  }
  spawn("watching this host's health", health_.run());
  if (settings_.cpu_limiter != nullptr) spawn("limiting the CPU", follow_cpu_limit());
  spawn("trying how guests compress",
        keep_trying_compression(guests_, [this] { return member_.is_in_drain(); }));
  spawn("staying registered", registration_.keep([this] {
    vault_reconciler_.wake();
    return reconciler_.reconcile_all();
  }));
  vault_reconciler_.wake(/*verify_all=*/true);
  while (co_await try_await(reconciler_.reconcile_all())) co_await sleep(250ms);
  spdlog::info("ready, with {} guests", guests_.all().size());
  co_await reconciler_.poll();
}

}  // namespace gangway::agent
