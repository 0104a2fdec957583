#include "move/destination_move.h"

#include <spdlog/spdlog.h>

#include "move/commit.h"
#include "page/compression.h"
#include "transfer/wire.h"

namespace gangway::move {
namespace {

using net::Allow;
using net::Call;
using transfer::move_of;

constexpr size_t kLargestDeviceState = 128 * kMiB;
constexpr std::array<uint8_t, kPageSize> kZeros{};

}  // namespace

DestinationMove::DestinationMove(ledger::FencedLedgerClient& ledger,
                                 std::shared_ptr<dedup::DedupSession> supply,
                                 std::shared_ptr<guest::Copy> copy, net::ConnectionPtr source,
                                 const proto::OpenedMove& move, Path directory)
    : ledger_(ledger),
      copy_(std::move(copy)),
      source_(std::move(source)),
      directory_(std::move(directory)),
      verifier_(*copy_, ordered_doubt(supply->gang(), move), guest::Stage::kBeforeLoading),
      sink_(copy_),
      pages_(std::move(supply), sink_, source_, "guest=" + copy_->name()),
      handover_(ledger.self(), copy_->name(), move_that_made(copy_->instance()),
                copy_->instance()) {}

void DestinationMove::route(net::Router& router) {
  router.on<proto::Offer>(Allow::kHosts, [](auto& offer, Call& call) -> Task<proto::Accepted> {
    const auto receiver = move_of<DestinationMove>(call);
    co_return co_await receiver->accept(offer);
  });
  router.on<proto::Prepare>(Allow::kHosts, [](auto& request, Call& call) -> Task<proto::Prepared> {
    const auto receiver = move_of<DestinationMove>(call);
    co_return co_await receiver->prepare(request);
  });
  router.on<proto::Pausing>(Allow::kHosts, [](auto&, Call& call) -> Task<proto::Verification> {
    const auto receiver = move_of<DestinationMove>(call);
    co_return co_await receiver->check_in_pause();
  });
  router.on<proto::CallOff>(Allow::kHosts, [](auto&, Call& call) -> Task<proto::Done> {
    move_of<DestinationMove>(call)->cancel_switchover();
    co_return proto::Done();
  });
  router.on<proto::Seal>(Allow::kHosts, [](auto& seal, Call& call) -> Task<proto::Sealed> {
    const auto receiver = move_of<DestinationMove>(call);
    co_return co_await receiver->seal(seal, call.payload);
  });
}

void DestinationMove::begin(std::string blank) {
  source_->session = weak_from_this();
  populating_.start([copy = copy_, blank = std::move(blank)]() -> Task<> {
    co_await copy->fault_in(transfer::read_bitmap(blank, copy->stretches()),
                            first_stretch(copy->instance(), *copy));
  });
  // The first scan is slow, and waits for the process. If that fails, no more pages should cross.
  starting_.start([self = shared_from_this()]() -> Task<> {
    if (const auto error = co_await attempt(self->copy_->scan(Priority::kNormal))) {
      self->cancel(error->what());
      throw Error(*error);
    }
    co_await self->verifier_.quiesce();
  });
  spawn("watching a move's source", [source = source_, weak = weak_from_this()]() -> Task<> {
    const std::string reason = co_await source->watch();
    if (const auto self = weak.lock()) self->cancel("lost the source: " + reason);
  });
}

Task<ledger::RunDecision> DestinationMove::run() {
  co_await changed_.until([&] { return handover_.is_sealed() || handover_.has_given_up(); });
  const ledger::RunDecision verdict = co_await ledger_.await_outcome(handover_);
  std::optional<Error> error;
  if (verdict == ledger::RunDecision::kRun) {
    error = co_await attempt(blocking().run([&] { copy_->process().resume(); }, Priority::kUrgent));
  }
  settled_ = true;
  changed_.notify();
  if (error) throw Error(*error);
  co_return verdict;
}

Task<bool> DestinationMove::save_image() {
  return move::save_image(ledger_, image_, *copy_, directory_);
}

void DestinationMove::cancel(std::string reason) {
  handover_.give_up(proto::MoveRecord::FAULT, std::move(reason));
  pages_.stop();
  changed_.notify();
}

Task<proto::Accepted> DestinationMove::accept(const proto::Offer& offer) {
  if (phase_ == Phase::kFinalizing)
    throw Error(Error::kInvalid, "an offer arrived in the wrong phase of the move");
  return pages_.accept(offer);
}

// ---- The pause

Task<proto::Prepared> DestinationMove::prepare(const proto::Prepare& request) {
  co_await changed_.until([&] { return phase_ != Phase::kCancelling; });
  if (phase_ != Phase::kPrecopy || std::exchange(preparing_, true)) {
    throw Error(Error::kInvalid, "a Prepare arrived in the wrong phase of the move");
  }
  proto::Prepared prepared;
  // No guest is paused for a move that the store could not decide.
  const auto try_the_store = [&]() -> Task<> {
    const Time began = now();
    const auto record = co_await ledger_.retry_until_answered(
        ledger::FencedLedgerClient::confirmation_of(copy_->name()));
    if (!record || record->move().id() != copy_->instance()) {
      throw Error(Error::kConflict, "the move has been aborted");
    }
    prepared.set_transaction_us(to_microseconds(now() - began));
    prepared.set_verify_full(record->move().verify_full());
    if (prepared.verify_full()) verifier_.note_doubt(kAfterBrokenPromise);
  };
  const auto prepare_all = [&]() -> Task<> {
    co_await starting_.join();
    if (request.check_only()) co_return co_await check_ahead();
    co_await populating_.join();
    Group all;
    all.start(check_ahead());
    all.start(image_.prepare());
    all.start(try_the_store());
    co_await all.join();
  };
  const auto error = co_await attempt(prepare_all());
  preparing_ = false;
  if (error) throw Error(*error);
  co_return prepared;
}

// A page that differs is read again in the pause, and repaired then if it still does.
Task<> DestinationMove::check_ahead() {
  co_await verifier_.check_ahead();
  co_await copy_->table().prepare_root(Priority::kNormal);
}

Task<proto::Verification> DestinationMove::check_in_pause() {
  if (phase_ != Phase::kPrecopy || preparing_)
    throw Error(Error::kInvalid, "a Pausing arrived in the wrong phase of the move");
  phase_ = Phase::kChecking;
  const auto check = [&]() -> Task<> {
    co_await starting_.join();
    co_await verifier_.check_before_loading();
  };
  const auto error = co_await attempt(check());
  verifier_.set_cancelled(false);
  if (phase_ == Phase::kCancelling) phase_ = Phase::kPrecopy;
  if (phase_ == Phase::kChecking) phase_ = error ? Phase::kPrecopy : Phase::kChecked;
  changed_.notify();
  if (error) throw Error(*error);
  co_return describe(verifier_);
}

void DestinationMove::cancel_switchover() {
  if (phase_ == Phase::kChecking) {
    phase_ = Phase::kCancelling;
    verifier_.set_cancelled(true);
  } else if (phase_ == Phase::kChecked) {
    phase_ = Phase::kPrecopy;
  } else {
    throw Error(Error::kInvalid, "there is no switchover to cancel");
  }
}

Task<proto::Sealed> DestinationMove::seal(const proto::Seal& seal, Buffer packed_state) {
  if (phase_ != Phase::kChecked || !pages_.is_idle() || pages_.is_broken() ||
      seal.device_state_bytes() > kLargestDeviceState) {
    throw Error(Error::kInvalid, "a Finalize arrived in the wrong phase of the move");
  }
  phase_ = Phase::kFinalizing;
  const Time began = now();
  const std::string device_state(
      as_text(page::decompress(packed_state, seal.device_state_bytes()).span()));
  proto::Image image;
  Group both;
  both.start([&]() -> Task<> { image = co_await finish_image(image_, device_state, directory_); });
  both.start(verify(seal, device_state));
  co_await both.join();

  proto::Sealed sealed;
  sealed.set_verified_us(to_microseconds(now() - began));
  *sealed.mutable_verification() = describe(verifier_);

  image.set_root(seal.root());
  image.set_restorable(!guest::writes_to_disk(copy_->definition()));
  if (!handover_.verified(std::move(image))) throw Error(Error::kConflict, "the move is over");
  changed_.notify();
  co_await changed_.until([&] { return settled_; });
  co_return sealed;
}

Task<> DestinationMove::verify(const proto::Seal& seal, const std::string& device_state) {
  std::vector<PageNumber> wrong;
  Group both;
  both.start([&]() -> Task<> {
    const page::Digest root =
        co_await copy_->table().root(as_bytes(device_state), Priority::kUrgent);
    if (as_text(root.bytes) != seal.root()) {
      throw Error(Error::kCorrupt, "its root differs from the source's");
    }
  });
  both.start([&]() -> Task<> {
    // Loading the device state may write to memory.
    co_await blocking().run([&] { copy_->process().load_device_state(device_state); },
                            Priority::kUrgent);
    wrong = co_await verifier_.check_after_loading();
  });
  co_await both.join();
  if (!wrong.empty()) {
    spdlog::warn("{} pages of {} changed after they had arrived; repairing them", wrong.size(),
                 copy_->name());
  }
  co_await vault::for_each_frame(wrong.size(), [&](size_t i) { return repair(wrong[i]); });
}

Task<> DestinationMove::repair(PageNumber page) {
  const MutableBytes memory = page::page_at(copy_->memory(), page);
  page::copy_page(kZeros, memory);
  co_await image_.read(page, memory);
  if (page::tag_of(memory.data()) != copy_->table().tag(page)) {
    throw Error(Error::kCorrupt, "page {} is wrong in memory and in the vault", page);
  }
}

}  // namespace gangway::move
