#include "move/arriving_pages.h"

#include "base/lists.h"
#include "base/memory_limit.h"
#include "transfer/wire.h"

namespace gangway::move {
namespace {

// Four moves fill 4 Gbps with so many for as long as libvirt takes. Each is copied twice more.
constexpr size_t kMaxEarlyBytes = 256 * kMiB;

// For a move that has ended. Its source may have frozen, while other moves wait for the pages that
// were claimed for it. But the pages of a move that was only cancelled are worth waiting for.
Task<> end_patience(rack::Member& member, net::ConnectionPtr source, std::string gang,
                    uint64_t move) {
  co_await sleep(member.network().failure_timeout());
  if (!source->is_open()) co_return;
  ledger::Permissions::Access access;
  co_await try_await(member.permissions().get_new(gang), access);
  source->set_patient(access && has(access->cancelled_moves(), move));
}

}  // namespace

ArrivingPages::ArrivingPages(rack::Member& member, std::shared_ptr<dedup::DedupSession> session,
                             net::ConnectionPtr source, const proto::GuestRecord& record,
                             std::unique_ptr<GuestSink> sink)
    : member_(member),
      source_(std::move(source)),
      move_(record.move()),
      sink_(std::move(sink)),
      receiver_(
          std::move(session), *sink_,
          record.definition().has_libvirt() ? transfer::Keeping::kCache : transfer::Keeping::kImage,
          source_, "guest=" + record.definition().name()) {
  if (!sink_->is_attached()) offered_early_ = 0;
  receiver_.use_staged_versions_of(record.definition().name());
  source_->expect_congestion();
  source_->set_patient(true);  // the coordinator aborts the move of a source that has frozen
}

// An offer that waits here has claimed nothing, so no other move waits for it.
Task<proto::Accepted> ArrivingPages::accept(const proto::Offer& offer) {
  co_await changed_.until(
      [&] { return !offered_early_ || *offered_early_ * kPageSize < queue_limit(kMaxEarlyBytes); });
  if (offered_early_) {
    *offered_early_ +=
        transfer::read_runs(offer.pages(), sink_->table().size(), transfer::kMaxPagesInOffer)
            .size();
  }
  co_return co_await receiver_.accept(offer);
}

Task<> ArrivingPages::attach(std::shared_ptr<guest::LocalGuest> local_guest) {
  Task<> rest = sink_->attach(std::move(local_guest));
  offered_early_.reset();
  changed_.notify();
  return rest;
}

void ArrivingPages::stop() {
  receiver_.stop();
  offered_early_.reset();
  changed_.notify();
}

void ArrivingPages::end() {
  spawn("ending a move's stream", end_patience(member_, source_, move_.gang(), move_.id()));
}

}  // namespace gangway::move
