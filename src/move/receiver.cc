#include "move/receiver.h"

#include <spdlog/spdlog.h>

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

Receiver::Receiver(Clerk& clerk, std::shared_ptr<dedup::Supply> supply,
                   std::shared_ptr<guest::Copy> copy, net::ConnectionPtr source)
    : clerk_(clerk),
      copy_(std::move(copy)),
      source_(std::move(source)),
      sink_(copy_),
      pages_(std::move(supply), sink_, source_, "guest=" + copy_->name()),
      handover_(clerk.self(), copy_->name(), copy_->instance(), copy_->instance()) {}

void Receiver::route(net::Router& router) {
  router.on<proto::Offer>(Allow::kHosts, [](auto& offer, Call& call) -> Task<proto::Accepted> {
    const auto receiver = move_of<Receiver>(call);
    co_return co_await receiver->accept(offer);
  });
  router.on<proto::Prepare>(Allow::kHosts, [](auto&, Call& call) -> Task<proto::Done> {
    const auto receiver = move_of<Receiver>(call);
    co_await receiver->prepare();
    co_return proto::Done();
  });
  router.on<proto::Rehearse>(Allow::kHosts, [](auto&, Call& call) -> Task<proto::Rehearsed> {
    const auto receiver = move_of<Receiver>(call);
    co_return co_await receiver->rehearse();
  });
  router.on<proto::Pausing>(Allow::kHosts, [](auto&, Call& call) -> Task<proto::Done> {
    const auto receiver = move_of<Receiver>(call);
    co_await receiver->sweep();
    co_return proto::Done();
  });
  router.on<proto::CallOff>(Allow::kHosts, [](auto&, Call& call) -> Task<proto::Done> {
    move_of<Receiver>(call)->call_off();
    co_return proto::Done();
  });
  router.on<proto::Seal>(Allow::kHosts, [](auto& seal, Call& call) -> Task<proto::Done> {
    const auto receiver = move_of<Receiver>(call);
    co_await receiver->seal(seal, call.payload);
    co_return proto::Done();
  });
}

void Receiver::begin(std::string blank) {
  source_->session = weak_from_this();
  setting_up_.start([copy = copy_, blank = std::move(blank)]() -> Task<> {
    co_await copy->fault_in(transfer::read_bitmap(blank, copy->stretches()),
                            first_stretch(copy->instance(), *copy));
  });
  // The first scan is slow, and waits for the process. If that fails, no more pages should cross.
  setting_up_.start([copy = copy_, weak = weak_from_this()]() -> Task<> {
    const auto error = co_await attempt(copy->scan(Priority::kNormal));
    if (!error) co_return;
    if (const auto self = weak.lock()) self->cancel(error->what());
    throw Error(*error);
  });
  spawn("watching a move's source", [source = source_, weak = weak_from_this()]() -> Task<> {
    const std::string reason = co_await source->watch();
    if (const auto self = weak.lock()) self->cancel("lost the source: " + reason);
  });
}

Task<Verdict> Receiver::run() {
  co_await changed_.until([&] { return handover_.is_sealed() || handover_.has_given_up(); });
  const Verdict verdict = co_await clerk_.settle(handover_);
  std::optional<Error> error;
  if (verdict == Verdict::kRun) {
    error = co_await attempt(blocking().run([&] { copy_->process().resume(); }, Priority::kUrgent));
  }
  settled_ = true;
  changed_.notify();
  if (error) throw Error(*error);
  co_return verdict;
}

void Receiver::cancel(std::string reason) {
  handover_.give_up(proto::MoveRecord::FAULT, std::move(reason));
  pages_.stop();
  changed_.notify();
}

Task<proto::Accepted> Receiver::accept(const proto::Offer& offer) {
  if (sealing_ || rehearsing_) throw Error(Error::kInvalid, "an offer came out of turn");
  sink_.mark_writes_stale(pause_ != nullptr);
  return pages_.accept(offer);
}

// ---- The pause

Task<> Receiver::prepare() {
  co_await setting_up_.join();
  Group all;
  all.start(image_.sync());
  // No guest is paused for a move that the store could not decide.
  all.start([&]() -> Task<> {
    const auto record = co_await clerk_.insist(Clerk::confirmation_of(copy_->name()));
    if (!record || record->move().id() != copy_->instance()) {
      throw Error(Error::kConflict, "the move has been aborted");
    }
  });
  co_await all.join();
}

// It has the table to itself, since nothing may be set while a root is taken.
Task<proto::Rehearsed> Receiver::rehearse() {
  if (pause_ || !pages_.is_idle() || std::exchange(rehearsing_, true)) {
    throw Error(Error::kInvalid, "a rehearsal came out of turn");
  }
  co_await copy_->table().root({}, Priority::kUrgent);  // so that little is left to do
  proto::Rehearsed reply;
  reply.set_sweep_us(to_microseconds(co_await copy_->time_sweep()));
  rehearsing_ = false;
  co_return reply;
}

// What it finds, or may miss, is marked stale and checked at the seal.
Task<> Receiver::sweep() {
  if (pause_ || rehearsing_) throw Error(Error::kInvalid, "a pause came out of turn");
  const auto pause = pause_ = std::make_shared<PauseState>();
  for (const PageNumber page : page::members_of(pages_.open_pages())) copy_->mark_stale(page);
  const auto differing = co_await copy_->sweep_in_pause(pause->called_off);
  for (const PageNumber page : differing) copy_->mark_stale(page);
  pause->swept = true;
}

void Receiver::call_off() {
  if (!pause_ || sealing_) throw Error(Error::kInvalid, "there is no pause to call off");
  std::exchange(pause_, nullptr)->called_off = true;
}

Task<> Receiver::seal(const proto::Seal& seal, Buffer packed_state) {
  if (!pause_ || !pause_->swept || !pages_.is_idle() || pages_.is_broken() ||
      std::exchange(sealing_, true) || seal.device_state_bytes() > kLargestDeviceState) {
    throw Error(Error::kInvalid, "the seal came out of turn");
  }
  const std::string device_state(
      as_text(page::decompress(packed_state, seal.device_state_bytes()).span()));
  proto::Image image;
  Group both;
  both.start([&]() -> Task<> { image = co_await image_.finish(device_state); });
  both.start(verify(seal, device_state));
  co_await both.join();

  image.set_root(seal.root());
  image.set_restorable(!guest::writes_to_disk(copy_->definition()));
  if (!handover_.verified(std::move(image))) throw Error(Error::kConflict, "the move is over");
  changed_.notify();
  co_await changed_.until([&] { return settled_; });
}

Task<> Receiver::verify(const proto::Seal& seal, const std::string& device_state) {
  const page::Digest root = co_await copy_->table().root(as_bytes(device_state), Priority::kUrgent);
  if (as_text(root.bytes) != seal.root()) {
    throw Error(Error::kCorrupt, "its root differs from the source's");
  }
  // Loading the device state may write to memory.
  co_await blocking().run([&] { copy_->process().load_device_state(device_state); },
                          Priority::kUrgent);
  co_await copy_->scan(Priority::kUrgent);

  const std::vector<PageNumber> wrong = co_await copy_->check_stale();
  if (!wrong.empty()) {
    spdlog::warn("{} pages of {} changed after they had arrived; repairing them", wrong.size(),
                 copy_->name());
  }
  co_await vault::for_each_frame(wrong.size(), [&](size_t i) { return repair(wrong[i]); });
}

Task<> Receiver::repair(PageNumber page) {
  const MutableBytes memory = page::page_at(copy_->memory(), page);
  page::copy_page(kZeros, memory);
  co_await image_.read(page, memory);
  if (page::tag_of(memory.data()) != copy_->table().tag(page)) {
    throw Error(Error::kCorrupt, "page {} is wrong in memory and in the vault", page);
  }
}

}  // namespace gangway::move
