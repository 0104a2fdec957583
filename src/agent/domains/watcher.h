#pragma once

#include "agent/domains/abandoned.h"
#include "agent/domains/change_marks.h"
#include "agent/domains/reconciler.h"

namespace gangway::agent {

// Makes the ledger agree with libvirt: it notices the domains that others start, stop, change or
// bring here. It changes only records, marks and abandoned copies, and leaves the rest to
// `reconcile_soon`. It asks libvirt again and again, since events are lost whenever either daemon
// restarts, and a snapshot has none. It asks at once when libvirt's files change. Loop only.
class DomainWatcher {
 public:
  using ReconcileSoon = std::function<void(const std::string& guest)>;

  DomainWatcher(Libvirt& libvirt, DomainNotes& notes, DomainNotices& notices,
                const DomainReconciler& reconciler, ledger::FencedLedgerClient& ledger,
                LocalGuests& guests, ReconcileSoon reconcile_soon)
      : libvirt_(libvirt),
        notes_(notes),
        reconciler_(reconciler),
        ledger_(ledger),
        guests_(guests),
        reconcile_soon_(std::move(reconcile_soon)),
        abandoned_(libvirt, notices, ledger) {}

  Task<> run();          // never returns
  void on_registered();  // until then it only keeps the guard, and marks changes

  // Is told whether any domain has a change that the store cannot be told of.
  std::function<void(bool)> on_unpublished = [](bool) {};

  bool is_guarded() const { return is_guarded_; }  // see DomainHost::install_guard()

  // Brings the instance's record up to date, and returns the domain as libvirt has it now. Throws
  // if the instance does not go on as the guest. With `ask_ledger` it does not trust its memory of
  // what the record has.
  Task<proto::GuestDefinition> refresh(std::shared_ptr<guest::LocalGuest> instance,
                                       bool ask_ledger = false);
  // Whether the ledger is known to have the definition that libvirt has now. It asks neither.
  Task<bool> is_published(std::shared_ptr<guest::LocalGuest> instance);
  std::string last_obstacle(const std::string& uuid) const;
  // By libvirt's last list, and when that came.
  guest::DomainHost::Listed::Motion motion_of(const std::string& uuid) const;
  Time listed_at() const { return listed_at_; }
  void on_store_changed();  // another store may have older definitions

 private:
  struct Seen {
    Time next_look;
    Time hurry_until;  // if it has no instance by then, others have just stopped and started it
    bool looking = false;
    bool is_unpublished = false;  // it has changed, and not even a mark says so
    uint64_t instance = 0;        // these two are what the ledger was last known to have
    uint64_t digest = 0;
    guest::DomainHost::Stamps stamps;            // from just before the last look
    guest::DomainHost::Stamps published_stamps;  // from just before the last that succeeded
    Time doubt_until;      // the record may differ from `digest`, by a call that arrives late
    std::string obstacle;  // in the last reading
    std::string last_error;
    guest::DomainHost::Listed::Motion motion{};
    AbandonedCopies::Wait arriving;
  };

  Task<> notice_changes();
  Task<> watch_unregistered();
  Task<> learn_what_was_published(const guest::LocalGuest& instance,
                                  const guest::DomainHost::Description& found);
  // By UUID: when the domain's stop was noted, if it has ended and has such a note.
  using Stops = std::map<std::string, DomainNotes::StopTime>;
  Task<Stops> stops_of_guests();
  Task<> note_stops(const std::set<std::string>& active, const Stops& before_list);
  Task<> mark_outdated(std::shared_ptr<guest::LocalGuest> instance, std::string reason);
  bool is_settled(guest::LocalGuest& instance) const;  // it is defined, and not held
  void tell_unpublished();
  void start_look(const std::string& uuid);
  Task<> keep_guard();
  Task<> look();
  Task<> look_at(std::string uuid);
  Task<> take_up(std::string uuid);
  Task<bool> take_up_as(std::string name, guest::DomainHost::Description found,
                        DomainReconciler::Record record);
  Task<> publish(std::shared_ptr<guest::LocalGuest> instance, proto::ChangeGuest change,
                 uint64_t stamp);
  Task<> note_published(const proto::GuestRecord& record, uint64_t stamp);
  proto::ChangeGuest describe(const std::string& name, guest::DomainHost::Description found) const;

  Libvirt& libvirt_;
  DomainNotes& notes_;
  const DomainReconciler& reconciler_;
  ledger::FencedLedgerClient& ledger_;
  LocalGuests& guests_;
  const ReconcileSoon reconcile_soon_;
  AbandonedCopies abandoned_;
  ChangeMarks marks_{libvirt_, notes_, guests_};
  Semaphore taking_up_;  // in the store, one host's take-ups would only conflict
  bool is_registered_ = false;
  CondVar registered_;
  bool is_guarded_ = true;            // run() finds out before it describes any domain
  std::set<std::string> unguarded_;   // the UUIDs whose notes others have removed
  std::map<std::string, Seen> seen_;  // the active domains, by UUID
  Time listed_at_ = now();
};

}  // namespace gangway::agent
