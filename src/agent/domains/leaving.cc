#include "agent/domains/leaving.h"

#include "ledger/rules/call_times.h"

namespace gangway::agent {
namespace {

// A slow call is sent twice, and the second is denied once the first has given the guest away.
Task<> give_back(ledger::Client& ledger, std::string host, proto::ChangeGuest failure) {
  const auto error = co_await try_await(ledger.change(failure, ledger::kCallTimeout));
  if (!error) co_return;
  if (error->kind() != Error::kDenied) throw Error(*error);
  const proto::HostAssignments after = co_await ledger.assignments();
  for (const proto::GuestRecord& guest : after.guests()) {
    if (guest.definition().name() == failure.guest() && guest.owner() == host) throw Error(*error);
  }
}

}  // namespace

Task<> leave(ledger::Client& ledger, ledger::Self self, DomainNotes& notes) {
  const proto::HostAssignments assignments = co_await ledger.assignments();
  for (const proto::GuestRecord& guest : assignments.guests()) {
    if (guest.owner() != self.host || !guest.definition().has_libvirt()) continue;
    if (guest.has_move() || guest.has_uncommitted()) continue;  // another host has a copy
    const std::string& name = guest.definition().name();
    const std::string& uuid = guest.definition().libvirt().uuid();
    const InstanceId instance{guest.instance()};
    // Only the store and the host that has lost it have its definition, so its record must stay.
    if (guest.state() == proto::GuestRecord::BOOTING && guest.restart().home() != self.host) {
      if (notes.find(uuid) != nullptr) continue;  // the start may have begun
      proto::ChangeGuest failure =
          ledger::report_request(self, name, instance, proto::ChangeGuest::Report::FAILED);
      failure.mutable_report()->set_reason("it is leaving the cluster");
      co_await give_back(ledger, self.host, std::move(failure));
      continue;
    }
    proto::ChangeGuest farewell =
        ledger::report_request(self, name, instance, proto::ChangeGuest::Report::GONE);
    farewell.mutable_report()->set_may_still_run(true);
    const auto after = co_await ledger.change(std::move(farewell), ledger::kCallTimeout);
    if (!after) co_await notes.erase(uuid);
  }
  if (notes.all().empty()) co_return;
  throw Error(
      Error::kConflict,
      "{} is moving, or may run on another host; start gangwayd, let it settle, and try again",
      notes.all().begin()->second.guest());
}

}  // namespace gangway::agent
