#include "move/arriving_pages.h"

#include "base/lists.h"
#include "transfer/wire.h"

namespace gangway::move {
namespace {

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

ArrivingPages::ArrivingPages(Host& host, std::shared_ptr<dedup::DedupSession> session,
                             net::ConnectionPtr source, const proto::GuestRecord& record,
                             std::unique_ptr<GuestSink> sink)
    : member_(host.member),
      source_(std::move(source)),
      move_(record.move()),
      sink_(std::move(sink)),
      receiver_(
          std::move(session), *sink_,
          record.definition().has_libvirt() ? transfer::Keeping::kCache : transfer::Keeping::kImage,
          source_, "guest=" + record.definition().name()) {
  if (!sink_->is_attached())
    early_room_ = std::make_unique<EarlyRoom>(host.cache_budget, sink_->table().size() * kPageSize);
  if (early_room_ && early_room_->file()) sink_->keep_in(early_room_->file());
  receiver_.note_move(MoveId{move_.id()});
  receiver_.use_staged_versions_of(record.definition().name());
  source_->expect_congestion();
  source_->set_patient(true);  // the coordinator aborts the move of a source that stays frozen
  source_->outwait_silence(true);
}

// An offer that waits here has claimed nothing, so no other move waits for it.
Task<proto::Accepted> ArrivingPages::accept(const proto::Offer& offer) {
  if (early_room_) {
    const size_t pages =
        transfer::read_runs(offer.pages(), sink_->table().size(), transfer::kMaxPagesInOffer)
            .size();
    while (early_room_ && !is_stopped_ && !early_room_->take(pages * kPageSize))
      co_await changed_.wait(Time::max());
  }
  co_return co_await receiver_.accept(offer);
}

Task<> ArrivingPages::attach(std::shared_ptr<guest::LocalGuest> local_guest) {
  Task<> rest = sink_->attach(std::move(local_guest));
  changed_.notify();
  return [](Task<> rest, std::unique_ptr<EarlyRoom> room) -> Task<> {
    co_await std::move(rest);
    room.reset();
  }(std::move(rest), std::move(early_room_));
}

void ArrivingPages::stop() {
  receiver_.stop();
  is_stopped_ = true;
  changed_.notify();
}

void ArrivingPages::end() {
  source_->outwait_silence(false);
  spawn("ending a move's stream", end_patience(member_, source_, move_.gang(), move_.id()));
}

}  // namespace gangway::move
