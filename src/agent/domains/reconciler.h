#pragma once

#include <set>

#include "agent/domains/libvirt.h"
#include "agent/domains/notes.h"
#include "agent/domains/notices.h"
#include "agent/domains/unlisted.h"
#include "agent/local_guests.h"
#include "ledger/client/fenced_client.h"
#include "move/arrival_note.h"

namespace gangway::agent {

// Makes libvirt agree with the ledger: it resumes, destroys, defines, undefines and boots domains.
// It is the GuestReconciler's part for domains. Loop only, and the caller holds the guest's lock.
class DomainReconciler {
 public:
  using Record = std::optional<proto::GuestRecord>;

  DomainReconciler(Libvirt& libvirt, DomainNotes& notes, DomainNotices& notices,
                   UnlistedDomains& unlisted, ledger::FencedLedgerClient& ledger,
                   LocalGuests& guests)
      : libvirt_(libvirt),
        notes_(notes),
        notices_(notices),
        unlisted_(unlisted),
        ledger_(ledger),
        guests_(guests) {}

  // `record` is the answer to a writing transaction. Returns the record as it stands afterwards.
  Task<Record> reconcile(std::string guest, Record record);

  // Whether libvirt has the instance's definition. An arriving one gets it after the handover.
  bool is_defined(const guest::LocalGuest& instance) const;
  // Why this host must not take that domain from another, or an empty text. Another host wrote the
  // record, so its UUID does not show that a definition which is here already is that guest's.
  Task<std::string> why_uuid_is_taken(proto::GuestRecord record);
  // The guests whose definitions may have gone, and have no notice of that yet.
  const std::multiset<std::string>& undefining() const { return undefining_; }
  // The guests of the notes of arrival that an earlier daemon has left, by UUID.
  const std::map<std::string, std::string>& left_arrivals() const { return left_arrivals_; }

 private:
  Task<> end_unless_wanted(std::shared_ptr<guest::LocalGuest> instance, const Record& record);
  Task<Record> act_as_owner(proto::GuestRecord record);
  Task<Record> report_arrival(const proto::GuestRecord& record, move::ArrivalNote& arrival,
                              proto::ChangeGuest::Report::What what, std::string reason = "");
  Task<Record> find_held_instance(std::string guest, Record record);
  Task<bool> take_back_if_held(proto::GuestDefinition definition, InstanceId instance);
  Task<> find_arrival(const proto::GuestRecord& record);
  Task<std::optional<std::string>> end_if_never_ran(const proto::GuestRecord& record,
                                                    std::shared_ptr<guest::LocalGuest> own,
                                                    move::ArrivalNote& arrival);
  void forget_left_arrivals(const std::string& guest, const Record& record);
  Task<Record> attach(proto::GuestRecord record);
  Task<Record> boot(proto::GuestRecord record);
  Task<> define(const proto::GuestRecord& record);
  // `has_begun`: an earlier try may have written the definition that is there.
  Task<> require_known_to_libvirt(std::string uuid);
  Task<> replace_definition(const proto::GuestRecord& record, const proto::SavedDomain& saved,
                            bool has_begun = false, bool is_native = false);
  Task<bool> has_never_left(const guest::LocalGuest& held, const Record& record);
  Task<> destroy(std::shared_ptr<guest::LocalGuest> instance, const Record& record);
  bool is_redefined(guest::DomainHost& host, const std::string& uuid,
                    const proto::DomainNote& note) const;  // it blocks
  Task<> tell_if_redefined(const proto::GuestRecord& record, const proto::DomainNote& note);
  Task<> undefine(std::string guest, std::string uuid);
  Task<bool> was_migrated(const proto::GuestRecord& record);  // away from here, by others
  Task<> complete_old_note(const proto::GuestRecord& record);
  Task<bool> was_stopped(const proto::GuestRecord& record);
  Task<Record> give_up(proto::GuestRecord record);
  Task<> settle_definition(std::string uuid, const Record& record);
  Task<> keep_only_definition(std::string uuid, proto::DomainNote note);
  Task<> note(const proto::GuestRecord& record, uint64_t instance, bool stays_native = false);

  Libvirt& libvirt_;
  DomainNotes& notes_;
  DomainNotices& notices_;
  UnlistedDomains& unlisted_;
  ledger::FencedLedgerClient& ledger_;
  const ledger::Self& self_ = ledger_.self();
  LocalGuests& guests_;
  std::multiset<std::string> undefining_;
  std::map<std::string, std::string> left_arrivals_ = notes_.arrivals();
};

}  // namespace gangway::agent
