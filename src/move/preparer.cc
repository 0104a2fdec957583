#include "move/preparer.h"

#include <spdlog/spdlog.h>

#include "move/verification.h"

namespace gangway::move {
namespace {

// After this long, too many pages may have arrived unchecked, or the store may have failed.
constexpr Duration kReadyFor = 300ms;
// A store that is slow for so many passes is not going to be faster.
constexpr int kMaxSlowHandovers = 10;
// This many pages, or this share of a larger guest's, are not worth another pass.
constexpr size_t kFewPages = 4096;
constexpr size_t kFewPagesOneIn = 16;

}  // namespace

void Preparer::check_behind(std::vector<guest::PageRange> chunks) {
  GANGWAY_CHECK(may_check_behind());
  behind_ = std::move(chunks);
  start(Pass::kBehind);
}

void Preparer::check_ahead() {
  if (may_check_behind()) start(Pass::kCheckOnly);
}

void Preparer::start_over() {
  ready_until_ = {};
  is_outdated_ = true;
}

void Preparer::refresh() {
  if (!running_ && now() + kReadyFor / 2 >= ready_until_) start(Pass::kFinal);
}

void Preparer::quiesce_again() {
  GANGWAY_CHECK(!running_);
  quiet_ = Quiet::kWanted;
  ready_until_ = {};
}

void Preparer::start(Pass pass) {
  running_ = true;
  has_begun_ |= pass != Pass::kBehind;
  is_outdated_ = false;
  sent_since_pass_ = 0;
  began_ = now();
  if (quiet_ == Quiet::kWanted) quiet_ = Quiet::kUnderWay;
  spawn("preparing a switchover", [this, pass]() -> Task<> {
    if (const auto error = co_await try_await(run_pass(pass))) {
      pages_.fail(*error);
    } else if (pass == Pass::kFinal && !is_outdated_ && !had_much_to_check() &&
               (budget_.handover_fits() || ++slow_handovers_ > kMaxSlowHandovers)) {
      ready_until_ = now() + kReadyFor;
    }
    running_ = false;
    changed_.notify();
  });
}

// Pages whose hashes were out of date are still being sent during such a pass. Without another,
// both ends would have to read all of them in the pause.
bool Preparer::had_much_to_check() const {
  return !verifier_.doubt() &&
         verifier_.pages_read_ahead() > std::max(kFewPages, guest_.pages_in_use() / kFewPagesOneIn);
}

Task<> Preparer::run_pass(Pass pass) {
  if (quiet_ == Quiet::kUnderWay) {
    const auto error = co_await try_await(quiesce());
    quiet_ = error ? Quiet::kFailed : Quiet::kDone;
    changed_.notify();
    if (error) throw Error(*error);
  }
  if (quiet_ != Quiet::kDone) throw Error(Error::kFailed, "the guest's I/O could not be quiesced");
  if (pass == Pass::kBehind) co_return co_await mark_stale(verifier_.check_chunks(behind_));
  TaskGroup all;
  all.start(prepare_source());
  all.start(blocking().run([&] { guest_.vmm().departure().get_ready(); }));
  all.start(prepare_destination(pass));
  co_await all.join();
  spdlog::debug("prepared in {}, with {} pages read: guest={}", format_duration(now() - began_),
                verifier_.pages_read_ahead(), guest_.name());
}

Task<> Preparer::quiesce() { budget_.charge_quiet_stop(co_await verifier_.quiesce()); }

Task<> Preparer::prepare_source() {
  co_await mark_stale(verifier_.check_ahead());
  has_checked_ = true;
  co_await guest_.table().prepare_root(Priority::kNormal);
}

// Marks the pages that the check finds.
Task<> Preparer::mark_stale(Task<std::vector<PageNumber>> check) {
  const page::PageSet was_stale = guest_.stale();
  const std::vector<PageNumber> differing = co_await std::move(check);
  // Most of them have simply been written meanwhile, which a scan shows.
  if (!differing.empty()) co_await guest_.scan(Priority::kNormal);
  proto::PageCounts& counts = pages_.counts();
  for (const PageNumber page : differing) {
    const bool missed = has_checked_ && !was_stale[page] && !guest_.is_stale(page) &&
                        !guest_.tracker().reported()[page];
    counts.set_found_by_sweep(counts.found_by_sweep() + missed);
    guest_.mark_stale(page);
  }
}

Task<> Preparer::prepare_destination(Pass pass) {
  proto::Prepare request;
  request.set_check_only(pass == Pass::kCheckOnly);
  const auto prepared = co_await destination_.call<proto::Prepared>(request, 10min);
  destination_core_wait_ = prepared.core_wait_us() * 1us;
  destination_clock_.note(prepared.clock_ns(), now());
  if (prepared.verify_full()) verifier_.note_doubt(kAfterBrokenPromise);
  // The destination scans its page tables in the handover, which takes about as long as here.
  budget_.expect_handover(std::chrono::microseconds(prepared.transaction_us()) +
                          guest_.tracker().fastest_scan());
}

Task<> Preparer::wait_for_pass(Time deadline) {
  co_await changed_.until([&] { return !running_; }, deadline);
}

Task<bool> Preparer::wait_for_quiet_stop() {
  co_await changed_.until([&] { return quiet_ != Quiet::kUnderWay; });
  co_return quiet_ == Quiet::kFailed;
}

Task<> Preparer::finish() {
  verifier_.set_cancelled(true);
  co_await wait_for_pass(Time::max());
  verifier_.set_cancelled(false);
}

}  // namespace gangway::move
