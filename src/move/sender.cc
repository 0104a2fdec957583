#include "move/sender.h"

#include <spdlog/spdlog.h>

#include "move/guest_pages.h"
#include "move/pause.h"

namespace gangway::move {
namespace {

using proto::AskGrant;
using proto::MoveRecord;
using Step = Convergence::Step;

constexpr Duration kPreparationLasts = 300ms;
constexpr int kMostSlowPreparations = 10;
constexpr Duration kSlowingRenewed = 1s;
constexpr Duration kScanEvery = 150ms;
constexpr Duration kShortestRound = 15ms;
constexpr Duration kWorthTelling = 5s;
constexpr Duration kIdleRound = 60ms;
constexpr size_t kFewPages = 256;
constexpr size_t kSmallRound = 1024;           // pages
constexpr double kSweepBytesPerSecond = 50e9;  // only a guess at what is worth another round

// Of the pace of the first pass: a guest that writes faster needs the rack's turn for its rounds.
constexpr double kHeavyShare = 1.0 / 3;
constexpr Duration kLongestWaitForTurn = 30s;

// A move that has taken this long is not aborted at its first late pause, since the next attempt
// would take as long again.
constexpr Duration kWorthKeeping = 3s;
constexpr int kMostPausesCalledOff = 3;

}  // namespace

Sender::Sender(Clerk& clerk, rack::Member& member, std::shared_ptr<guest::Copy> copy,
               proto::MoveOrder order, dedup::Departures& departures)
    : clerk_(clerk),
      member_(member),
      departures_(departures),
      copy_(std::move(copy)),
      order_(std::move(order)),
      label_(fmt::format("guest={} drain={} move={:016x}", order_.guest(), order_.gang(),
                         order_.id())),
      handover_(clerk.self(), order_.guest(), order_.id(), copy_->instance()) {}

Task<Verdict> Sender::run() {
  gang_ = co_await member_.gang(order_.gang());
  max_pause_ = std::chrono::microseconds(gang_.max_pause_us());
  proto::ChangeGuest open;
  open.set_guest(order_.guest());
  open.mutable_open()->set_id(order_.id());
  open.mutable_open()->set_instance(copy_->instance());
  open.mutable_open()->set_gang(order_.gang());
  open.mutable_open()->set_destination(order_.destination());
  open.mutable_open()->set_term(order_.term());
  const auto record = co_await clerk_.insist(open);
  if (!record || record->move().id() != order_.id()) {
    throw Error(Error::kConflict, "the ledger would not open the move");
  }

  opened_ = true;
  crossings_ = departures_.witness(order_);
  spdlog::debug("opened: {}", label_);
  copy_->leaving = true;
  const Gate::Pass pass = co_await copy_->lock();
  if (const auto error = co_await attempt(transfer())) {
    fail(error->kind() == Error::kNoRoom ? MoveRecord::NO_ROOM : MoveRecord::FAULT, *error);
  }
  if (handover_.alone() == Verdict::kRun) co_await resume();
  if (offers_ && !handover_.is_sealed()) co_await offers_->wind_down();
  // The connection stays open meanwhile, or the destination might abort first, for a wrong reason.
  const Verdict verdict = co_await clerk_.settle(handover_);
  if (verdict == Verdict::kRun) co_await resume();
  if (offers_) co_await offers_->finish();
  copy_->leaving = false;
  co_await attempt(account(verdict));
  if (verdict == Verdict::kRun && paused_at_) throw Error(Error::kFailed, "it would not resume");
  co_return verdict;
}

void Sender::cancel(std::string reason) {
  fail(MoveRecord::CANCELLED, Error(Error::kConflict, "{}", reason));
}

void Sender::fail(MoveRecord::Blame blame, const Error& error) {
  handover_.give_up(blame, error.what());
  overran_ |= !failure_ && blame == MoveRecord::PAUSE;
  if (!failure_) failure_ = error;
  if (offers_) offers_->fail(error);
}

Task<> Sender::transfer() {
  const Time began = now();
  co_await connect();
  co_await copy_->scan(Priority::kNormal);
  co_await with_chore(send_cold_pages(), [&] { return mind_guest(); });

  const Duration first_pass = now() - began;
  const double written = copy_->dirty_bytes_per_second() / kPageSize * to_seconds(first_pass);
  if (written > kHeavyShare * offers_->counts().offered() && offers_->count_due() > kSmallRound) {
    co_await wait_for_turn();
  }

  Convergence convergence(max_pause_, from_seconds(copy_->memory().size() / kSweepBytesPerSecond),
                          first_pass);
  Rehearsals rehearsals(max_pause_, copy_->memory().size(), order_.id());
  for (;; rehearsals.after_overrun(now())) {
    co_await with_chore(converge(convergence, rehearsals), [&] { return mind_guest(); });
    const bool worth_keeping =
        now() - began >= kWorthKeeping && account_.called_off_us_size() < kMostPausesCalledOff;
    if (co_await pause_and_seal(convergence, worth_keeping)) co_return;
  }
}

// Scans often enough to tell hot pages from cold, and keeps up any slowing.
Task<Duration> Sender::mind_guest() {
  co_await slow_to(slowing_);
  pacer_->set_bytes_left(offers_->guess_bytes_left());
  if (const Duration age = now() - copy_->scanned_at(); age < kScanEvery)
    co_return kScanEvery - age;
  co_await copy_->scan(Priority::kNormal);
  co_return std::clamp<Duration>(20 * copy_->scan_cost(), kScanEvery, kSlowingRenewed);
}

Task<> Sender::connect() {
  connection_ = co_await member_.network().dial(order_.destination(), order_.destination_address());
  pacer_ = rack::Pacer::attach(member_, *connection_);
  offers_ = std::make_shared<transfer::PageSender>(as_source(copy_), gang_, member_, connection_,
                                                   crossings_);
  connection_->session = std::weak_ptr(offers_);
  if (failure_) throw Error(*failure_);

  proto::BeginMove begin;
  begin.set_id(order_.id());
  begin.set_guest(order_.guest());
  begin.set_blank(
      transfer::write_bitmap(co_await compute().run([&] { return copy_->blank_stretches(); })));
  set_urgency(AskGrant::CATCHING_UP);
  co_await connection_->call<proto::Done>(begin);
  set_urgency(AskGrant::BULK);
  spdlog::debug("began: {}", label_);
}

// First the pages that were hashed ahead of time, by when it is clear which of the others are hot.
Task<> Sender::send_cold_pages() {
  const size_t first = first_stretch(order_.id(), *copy_) * page::Table::kPagesInStretch;
  const auto go_round = [&](transfer::PageSender::Filter chosen) -> Task<> {
    co_await offers_->send([&](PageNumber page) { return page >= first && chosen(page); });
    co_await offers_->send([&](PageNumber page) { return page < first && chosen(page); });
  };
  co_await go_round([&](PageNumber page) { return !copy_->is_stale(page); });
  co_await go_round([&](PageNumber page) { return !copy_->is_hot(page); });
  proto::MoveWaning waning;
  waning.set_id(order_.id());
  if (const net::ConnectionPtr lead = member_.lead()) lead->tell(waning);
  co_await offers_->all_accepted();
  account_.set_rounds(1);
  spdlog::debug("sent the cold pages: {}", label_);
}

// It only saves time, so a lead that does not answer is not waited for.
Task<> Sender::wait_for_turn() {
  proto::AskTurn request;
  request.set_id(order_.id());
  for (const Time until = now() + kLongestWaitForTurn; now() < until && !failure_;) {
    proto::Turn turn;
    const auto ask = [&]() -> Task<> {
      if (const net::ConnectionPtr lead = member_.lead())
        turn = co_await lead->call<proto::Turn>(request);
    };
    co_await attempt(ask());
    if (!turn.wait() || !connection_->is_open()) break;
    co_await sleep(kIdleRound);
  }
  spdlog::debug("has its turn: {}", label_);
}

Task<> Sender::converge(Convergence& convergence, Rehearsals& rehearsals) {
  set_urgency(AskGrant::CATCHING_UP);
  co_await copy_->scan(Priority::kUrgent);
  for (;;) {
    if (now() + kPreparationLasts > rehearsals.next()) keep_prepared();
    // A round that might be the last must not queue behind other moves, since the pause will not.
    offers_->set_priority(offers_->count_due() <= kSmallRound ? Priority::kUrgent
                                                              : Priority::kNormal);
    const Time began = now();
    const size_t sent = co_await offers_->send();
    co_await offers_->all_accepted();
    const Duration took = now() - began;
    // With next to nothing to send, it is the destination that is being waited for.
    co_await preparation_->changed.until([&] { return !preparation_->running; },
                                         began + (sent < kFewPages ? kIdleRound : kShortestRound));
    if (sent <= kSmallRound) co_await sit_out(rehearsals.next() - kIdleRound);
    co_await copy_->scan(Priority::kUrgent);
    account_.set_rounds(account_.rounds() + 1);

    const size_t left = offers_->count_due();
    spdlog::debug("round of {} pages in {}, {} left: {}", sent, format_duration(took), left,
                  label_);
    const double written = copy_->dirty_bytes_per_second() / kPageSize;
    const bool prepared = began < preparation_->lasts_until;
    const Step step =
        convergence.after_round({sent, took, left, written, offers_->time_at_cap(left),
                                 prepared && rehearsals.look_promising()});
    if ((step == Step::kPause || step == Step::kNearly) && prepared && now() >= rehearsals.next()) {
      co_await rehearse(rehearsals);
      if (step == Step::kPause && rehearsals.allow_pause()) co_return;
      if (!rehearsals.look_promising()) convergence.ease_slowing();
    }
    if (convergence.slowing() != slowing_) co_await slow_to(convergence.slowing());
    if (step == Step::kGiveUp) {
      fail(MoveRecord::PAUSE,
           Error(Error::kFailed, "even at a standstill its last pages would take {}",
                 format_duration(convergence.last_estimate())));
    }
  }
}

// A guest that is only waiting for a calm moment needs few rounds, as long as each stays short.
Task<> Sender::sit_out(Time until) {
  const double written = std::max(copy_->dirty_bytes_per_second() / kPageSize, 1.0);
  const double harmless = std::min(
      kSmallRound / 2.0, to_seconds(max_pause_ / 12) / to_seconds(offers_->time_at_cap(1)));
  const Duration rest = std::min(until - now(), from_seconds(harmless / written));
  if (rest > 0s) co_await sleep(rest);
}

Task<> Sender::rehearse(Rehearsals& rehearsals) {
  co_await copy_->table().root({}, Priority::kUrgent);  // so that little is left to do
  if (!rehearsals.are_needed()) co_return;
  Duration here{};
  proto::Rehearsed there;
  Group both;
  both.start(
      [&]() -> Task<> { there = co_await connection_->call<proto::Rehearsed>(proto::Rehearse()); });
  both.start([&]() -> Task<> { here = co_await copy_->time_sweep(); });
  co_await both.join();
  const Duration sweep = std::max<Duration>(here, std::chrono::microseconds(there.sweep_us()));
  spdlog::debug("the sweeps would take {} and a sync {}: {}", format_duration(sweep),
                format_duration(preparation_->took), label_);
  rehearsals.note(sweep + preparation_->took, now());
  if (rehearsals.waited(now()) > kWorthTelling && !std::exchange(told_of_waiting_, true)) {
    spdlog::info("waiting for a calm moment, since its pause would now take {}: {}",
                 format_duration(sweep + preparation_->took), label_);
  }
}

// The destination gets ready while the rounds go on, or the guest would run ahead meanwhile.
void Sender::keep_prepared() {
  if (preparation_->running || now() + kPreparationLasts / 2 < preparation_->lasts_until) return;
  preparation_->running = true;
  spawn("preparing a move",
        [state = preparation_, connection = connection_, offers = offers_,
         quick = max_pause_ / 3]() -> Task<> {
          try {
            const Time began = now();
            co_await connection->call<proto::Done>(proto::Prepare(), 10min);
            const Duration took = now() - began;
            state->took = std::min(took, std::exchange(state->last_took, took));
            // The pause has a sync and a transaction too, so it had better wait until those are
            // quick.
            if (took <= quick || ++state->slow_ones > kMostSlowPreparations) {
              state->lasts_until = now() + kPreparationLasts;
            }
          } catch (const Error& error) {
            offers->fail(error);
          }
          state->running = false;
          state->changed.notify();
        });
}

Task<> Sender::slow_to(double share) {
  if (share == 0 && slowing_ == 0) co_return;
  if (account_.slowed() == 0) {
    account_.set_slowed_reason(fmt::format("it wrote {}/s, faster than its move could send",
                                           format_bytes(copy_->dirty_bytes_per_second())));
  }
  account_.set_slowed(std::max(account_.slowed(), share));
  slowing_ = share;
  co_await blocking().run([&] { copy_->process().slow_down(share); });
}

// Returns false if the pause would have been too long, and the guest runs again.
Task<bool> Sender::pause_and_seal(Convergence& convergence, bool keep_move_if_late) {
  if (failure_) throw Error(*failure_);
  set_urgency(AskGrant::PAUSED);
  paused_at_ = now();
  const Time deadline = *paused_at_ + max_pause_ * 24 / 25;
  const Duration to_commit =
      std::clamp<Duration>(preparation_->took, max_pause_ / 12, max_pause_ / 4);
  const Error overrun(Error::kFailed, "its pause would have been longer than {}",
                      format_duration(max_pause_));

  Pause pause(*copy_, *offers_, *connection_);
  if (!co_await pause.catch_up(deadline - to_commit)) {
    if (!keep_move_if_late) fail(MoveRecord::PAUSE, overrun);
    co_await resume();
    set_urgency(AskGrant::CATCHING_UP);
    co_await pause.wind_down();
    if (paused_at_) fail(MoveRecord::FAULT, Error(Error::kFailed, "it would not resume"));
    if (failure_) throw Error(*failure_);
    spdlog::warn("called off a pause: {}: {}", overrun.what(), label_);
    account_.add_called_off_us(account_.pause_us());
    account_.clear_pause_us();
    convergence.after_overrun(pause.pages_were_late());
    co_return false;
  }

  const auto seal = co_await pause.make_seal();
  if (!handover_.seal()) throw Error(*failure_);
  const Time sealed = now();
  try {
    co_await connection_->call_with<proto::Done>(seal.body, seal.payload, deadline - now());
    account_.set_pause_us(to_microseconds(now() - *paused_at_));
  } catch (const Error&) {
    if (now() >= deadline) fail(MoveRecord::PAUSE, overrun);
    throw;
  }
  spdlog::debug("sealed after {}, decided {} later: {}", format_duration(sealed - *paused_at_),
                format_duration(now() - sealed), label_);
  co_return true;
}

Task<> Sender::resume() {
  const auto error = co_await attempt(blocking().run(
      [&] {
        if (slowing_ > 0) copy_->process().slow_down(0);
        if (paused_at_) copy_->process().resume();
      },
      Priority::kUrgent));
  if (error) co_return spdlog::error("resuming {}: {}", label_, error->what());
  if (paused_at_) account_.set_pause_us(to_microseconds(now() - *paused_at_));
  paused_at_.reset();
  slowing_ = 0;
}

void Sender::set_urgency(AskGrant::Urgency urgency) {
  pacer_->set_urgency(urgency);
  // A heavy writer's rounds can fill the processors, and must not delay another guest's pause.
  offers_->set_priority(urgency == AskGrant::PAUSED ? Priority::kUrgent : Priority::kNormal);
}

Task<> Sender::account(Verdict verdict) {
  if (paused_at_ && account_.pause_us() == 0)
    account_.set_pause_us(to_microseconds(now() - *paused_at_));
  if (offers_) {
    *account_.mutable_pages() = offers_->counts();
    account_.set_disturbed(offers_->disturbed());
  }
  if (verdict == Verdict::kRun || (failure_ && !handover_.is_sealed())) {
    spdlog::warn("aborted: {}: {}", failure_ ? failure_->what() : "by another", label_);
  } else {
    spdlog::info("moved to {} in {} rounds, paused for {} ms: {}", order_.destination(),
                 account_.rounds(), account_.pause_us() / 1000, label_);
  }
  proto::AccountForMove entry;
  entry.set_id(order_.id());
  *entry.mutable_account() = account_;
  co_await clerk_.ledger().account_for(entry);
}

}  // namespace gangway::move
