#include "ledger/server/disputes.h"

#include "base/lists.h"
#include "ledger/rules/call_times.h"
#include "ledger/server/optimistic_update.h"

namespace gangway::ledger {
namespace {

// One host alone may be hostile, or may have been brought from another cluster.
constexpr int kMinDisputes = 2;
// Every live host calls within this time, even if its last call was waiting for the old store.
constexpr Duration kProbation = kCheckInInterval + kCallTimeout;

// Calls that were sent just before a store was lost carry slightly different marks. Any mark that
// the host takes from the accepted store is of a later era.
bool same(const proto::StoreMark& a, const proto::StoreMark& b) {
  return a.store() == b.store() && a.era() == b.era();
}

bool stands(const proto::DisputeRecord& dispute) {
  return dispute.has_mark() && !dispute.accepted();
}

bool is_loading(const Ledger& ledger) {
  return ledger.cache.revision() < ledger.lineage.opened_revision();
}

}  // namespace

Task<bool> check_mark(Ledger& ledger, const net::Identity& caller, const proto::StoreMark& mark,
                      bool is_check_in) {
  if (mark.store() == 0 && is_disputed(ledger)) co_return false;
  const auto is_included = [&] { return mark.store() == 0 || ledger.lineage.has_seen(mark); };
  // The mark may come from a control host that is further ahead.
  if (!is_included()) co_await ledger.lineage.transact({});
  const bool included = is_included();
  if (included && (!is_check_in || ledger.disputes.find(caller.name) == nullptr)) co_return true;

  bool accepted = false;
  co_await OptimisticUpdate::run(ledger.lineage, [&](OptimisticUpdate& update) {
    const auto [known, revision] = update.read(ledger.disputes, caller.name);
    const bool is_known = revision != 0 && same(known.mark(), mark);
    accepted = is_known && known.accepted();
    if (included && revision != 0) {
      ledger.disputes.erase(update.transaction, caller.name, revision);
    } else if (!included && !is_known) {
      proto::DisputeRecord dispute;
      dispute.set_rack(caller.rack);
      dispute.set_was_silent(revision != 0 && known.was_silent());
      *dispute.mutable_mark() = mark;
      ledger.disputes.put(update.transaction, caller.name, revision, dispute);
      ledger.shares.charge(caller.name, update.transaction);
    }
  });
  co_return included || accepted;
}

void check_may_direct(const Ledger& ledger, const proto::StoreMark& mark) {
  if (mark.store() != 0 || !is_on_probation(ledger)) return;
  throw Error(Error::kUnknown, "this host has no mark, and others may yet dispute the store");
}

proto::StoreStamp stamp_for(const Ledger& ledger, const std::string& caller,
                            const proto::StoreMark& mark) {
  proto::StoreStamp stamp;
  *stamp.mutable_latest() = ledger.lineage.latest();
  // If this store is lost too, the next must not be content with the hosts that this one has.
  const uint64_t hosts = ledger.hosts_digest();
  stamp.mutable_latest()->set_hosts(ledger.awaits_former_hosts() ? ~hosts : hosts);
  const proto::StoreMark* lost = ledger.former.find(kLatestMark);
  // The count wraps after a hostile mark. At a ceiling, no later loss would differ from that mark.
  stamp.mutable_latest()->set_losses(std::max(mark.losses(), lost ? lost->losses() + 1 : 0));
  if (const proto::StoreMark* accepted = ledger.former.find(kAcceptedAt))
    stamp.mutable_latest()->set_accepted_in(accepted->era());
  // A store with no guest may have been founded by accident, and there is nothing to protect in it.
  const bool too_early = mark.store() == 0 && (!ledger.has_guests() || is_on_probation(ledger));
  stamp.set_keep(!too_early && !is_disputed(ledger));
  const proto::DisputeRecord* dispute = ledger.disputes.find(caller);
  if (dispute != nullptr && dispute->has_mark()) stamp.set_keep(dispute->accepted());
  return stamp;
}

bool is_restored(const Ledger& ledger) {
  return ledger.former.revision(kRestoredAt) > ledger.former.revision(kAcceptedAt);
}

Revision lost_until(const Ledger& ledger) {
  Revision revision = 0;
  for (const std::string_view key : {kRestoredAt, kAcceptedAt}) {
    const auto& damaged = ledger.former.unreadable();
    const auto found = damaged.find(std::string(key));
    revision = std::max(
        revision, found != damaged.end() ? found->second.revision : ledger.former.revision(key));
  }
  return revision;
}

bool is_disputed(const Ledger& ledger) {
  const auto is_standing = [](const auto& entry) { return stands(entry.second.record); };
  const auto unreadable = std::ssize(ledger.disputes.unreadable());  // these may stand too
  return is_restored(ledger) ||
         std::ranges::count_if(ledger.disputes.readable(), is_standing) + unreadable >=
             kMinDisputes;
}

bool is_of_new_loss(const Ledger& ledger, const proto::StoreMark& mark) {
  const proto::StoreMark* known = ledger.former.find(kLatestMark);
  return known == nullptr || mark.losses() > known->losses() ||
         (mark.losses() == known->losses() && mark.store() != known->store());
}

std::set<std::string> witnesses_of_loss(const Ledger& ledger) {
  std::set<std::string> hosts;
  for (const auto& [host, dispute] : ledger.disputes.readable()) {
    const proto::StoreMark& mark = dispute.record.mark();
    const bool is_ours =
        ledger.hosts.find(host) != nullptr || mark.store() == ledger.lineage.latest().store();
    if (stands(dispute.record) && is_ours && is_of_new_loss(ledger, mark)) hosts.insert(host);
  }
  return hosts;
}

bool has_lost_decisions(const Ledger& ledger) {
  return is_restored(ledger) || std::ssize(witnesses_of_loss(ledger)) >= kMinDisputes;
}

bool is_on_probation(const Ledger& ledger) {
  if (ledger.has_guests() && now() < ledger.lineage.returned_at() + kProbation) return true;
  return now() < ledger.lineage.opened_at() + kProbation &&
         (is_loading(ledger) || ledger.was_found_with_guests());
}

void check_may_decide(const Ledger& ledger, const std::vector<std::string>& ends) {
  if (is_loading(ledger) || is_on_probation(ledger))
    throw Error(Error::kUnknown,
                "the store has only just been found, and hosts may yet dispute it");
  for (const std::string& host : witnesses_of_loss(ledger)) {
    if (has(ends, host))
      throw Error(Error::kUnknown, "{} does not trust the store; see `gangway status`", host);
  }
}

}  // namespace gangway::ledger
