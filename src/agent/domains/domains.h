#pragma once

#include "agent/domains/move_hooks.h"
#include "agent/domains/watcher.h"
#include "rack/member.h"

namespace gangway::agent {

// The parts of an agent that exist only on a host with libvirt, and its answers about that libvirt.
// It lives as long as the loop runs. Loop only.
class Domains {
 public:
  Domains(std::unique_ptr<guest::DomainHost> host, const Path& data_dir, const Path& run_dir,
          HookSettings hooks, ledger::FencedLedgerClient& ledger, LocalGuests& guests,
          DomainWatcher::ReconcileSoon reconcile_soon)
      : ledger_(ledger.unfenced()),
        guests_(guests),
        notes_(host->guards_dir(), guest::permits_dir(run_dir), host->spare_guards_dir()),
        libvirt_(std::move(host)),
        notices_(ledger.unfenced()),
        unlisted_(libvirt_, notes_, ledger, reconcile_soon),
        reconciler_(libvirt_, notes_, notices_, unlisted_, ledger, guests),
        watcher_(libvirt_, notes_, notices_, reconciler_, ledger, guests,
                 std::move(reconcile_soon)),
        hooks_(std::move(hooks), data_dir, run_dir, ledger, guests) {}

  void route(rack::Member& member, const std::string& answer_key);
  void watch();  // once the guests are adopted
  void start();  // once the host is registered
  DomainReconciler& reconciler() { return reconciler_; }
  const DomainWatcher& watcher() const { return watcher_; }

  // For a move that has just been opened. Returns why the domain must stay, or an empty text. It
  // throws if another attempt may succeed. Call note_move_ended() afterwards, in any case.
  Task<std::string> why_it_must_stay(std::shared_ptr<guest::LocalGuest> instance,
                                     proto::MoveOrder order);
  // For the pause, just before the root is sent. Throws if the destination would get an outdated
  // definition.
  Task<> check_unchanged(std::shared_ptr<guest::LocalGuest> instance);
  void note_move_ended(uint64_t move) { hooks_.note_ended(move); }

  // For the destination of a move, before it starts the instance: see DomainNotes::arrival().
  Task<> note_arrival(proto::GuestDefinition guest, InstanceId instance);
  bool has_arrived(const guest::LocalGuest& instance) const {
    return notes_.arrival(instance.definition().libvirt().uuid()) == instance.instance();
  }
  // For an instance that is gone, and that the ledger will never take for the guest.
  void forget_arrival(const proto::LibvirtDomain& domain, InstanceId instance) const {
    if (notes_.arrival(domain.uuid()) == instance) notes_.set_arrival(domain.uuid(), 0);
  }

  void on_store_changed() { watcher_.on_store_changed(); }

  Task<> examine(proto::ExaminedHost& answer);  // for `gangway doctor`

 private:
  Task<proto::LibvirtAnswer> signed_answer(proto::AskLibvirt question, std::string host,
                                           std::string key);
  Task<proto::LibvirtAnswer> answer(proto::AskLibvirt question);
  Task<proto::Done> label(proto::LabelDomain labels);
  Task<proto::TrialStepDone> take_trial_step(proto::TrialStep step);
  Task<uint32_t> await_trial_check(std::string guest);
  Task<> look_for(const proto::AskLibvirt& question, proto::LibvirtAnswer& answer);
  Task<> list_unmovable(proto::LibvirtAnswer& answer);
  Task<> list_domains(proto::LibvirtAnswer& answer);

  const ledger::Client& ledger_;
  LocalGuests& guests_;
  DomainNotes notes_;
  Libvirt libvirt_;
  std::map<std::string, Semaphore> labelling_;  // by UUID
  DomainNotices notices_;
  UnlistedDomains unlisted_;
  DomainReconciler reconciler_;
  DomainWatcher watcher_;
  MoveHooks hooks_;
};

}  // namespace gangway::agent
