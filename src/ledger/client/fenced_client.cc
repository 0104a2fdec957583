#include "ledger/client/fenced_client.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "base/pool.h"

namespace gangway::ledger {
namespace {

bool is_refusal(const Error& error) {
  return error.kind() == Error::kInvalid || error.kind() == Error::kDenied;
}

}  // namespace

FencedLedgerClient::FencedLedgerClient(Client& ledger, Self self, Path epochs_file)
    : ledger_(ledger), self_(std::move(self)), epochs_file_(std::move(epochs_file)) {
  std::ifstream file(epochs_file_);
  std::string guest;
  // Each line is there twice. A damaged one could claim an epoch that the store will never reach.
  for (uint64_t first = 0, epoch = 0; file >> guest >> first >> epoch;) {
    if (epochs_.try_emplace(guest, first, epoch).first->second == std::pair(first, epoch)) continue;
    spdlog::error("{} is damaged, so this host has forgotten an epoch: guest={}",
                  epochs_file_.string(), guest);
    epochs_.erase(guest);
  }
}

Task<std::optional<proto::GuestRecord>> FencedLedgerClient::ask(proto::ChangeGuest change,
                                                                Client::Urgent urgent) {
  // Calls about one guest may overlap. So the answer is compared only with the epoch that was seen
  // before this call began.
  const auto known = epochs_.find(change.guest());
  const auto seen = known != epochs_.end() ? known->second : std::pair<uint64_t, uint64_t>();
  if (change.has_hand_over())
    change.mutable_hand_over()->set_group_mate(find_group_mate(MoveId{change.hand_over().id()}));
  auto record = co_await ledger_.change(change, kCallTimeout, urgent);
  if (const auto last = epochs_.find(change.guest());
      change.has_settled() && last != epochs_.end() &&
      last->second.first == change.settled().move()) {
    epochs_.erase(last);
  }
  if (!record) co_return record;
  if (record->first_instance() == seen.first && record->epoch() < seen.second) {
    throw Error(Error::kCorrupt,
                "the store says that {} is in epoch {}, but this host has seen epoch {}: the store "
                "has lost writes, so the guest is left as it is; see docs/operations.md",
                change.guest(), record->epoch(), seen.second);
  }
  note_epoch(*record);
  co_return record;
}

Task<std::optional<proto::GuestRecord>> FencedLedgerClient::report(
    const proto::GuestRecord& record, proto::ChangeGuest::Report::What what, std::string reason) {
  return ask(report_request(self_, record.definition().name(), InstanceId{record.instance()}, what,
                            std::move(reason)));
}

Task<std::optional<proto::GuestRecord>> FencedLedgerClient::retry_until_answered(
    proto::ChangeGuest change, Urgent urgent) {
  for (int failures = 0;; ++failures) {
    Duration delay = 50ms;
    try {
      co_return co_await ask(change, urgent);
    } catch (const Error& error) {
      if (is_refusal(error)) throw;
      if (error.kind() != Error::kUnknown) delay = 1s;
      if (failures % 20 == 0)
        spdlog::warn("still asking about {}: {}", change.guest(), error.what());
    }
    co_await sleep(delay);
  }
}

Task<RunDecision> FencedLedgerClient::await_outcome(const Handover& handover, bool* has_record) {
  // The abort stands in for a request that the ledger refuses. It is safe at any moment, since the
  // first decision wins, and its answer shows the outcome.
  std::optional<proto::ChangeGuest> abort;
  for (int missing = 0;;) {
    std::optional<proto::GuestRecord> record;
    const proto::ChangeGuest request = abort ? *abort : handover.request();
    if (const auto refusal =
            co_await try_await(retry_until_answered(request, Urgent::kYes), record)) {
      spdlog::error("the ledger refused to decide a move: {}: guest={}", refusal->what(),
                    request.guest());
      if (abort) co_await sleep(1s);
      abort = abort_request(request.guest(), handover.move(), refusal->what());
      continue;
    }
    if (has_record != nullptr) *has_record = record.has_value();
    const RunDecision decision = handover.on_answer(record);
    if (decision != RunDecision::kWait) co_return decision;
    if (!record && missing++ % 60 == 0) {
      spdlog::error(
          "the store has lost the record of a guest in the middle of its handover, so it stays "
          "paused here; see docs/operations.md: guest={}",
          request.guest());
    }
    co_await sleep(record ? 50ms : 1s);
  }
}

void FencedLedgerClient::note_epoch(const proto::GuestRecord& record) {
  auto& [first, epoch] = epochs_[record.definition().name()];
  if (first == record.first_instance() && epoch >= record.epoch()) return;
  first = record.first_instance();
  epoch = record.epoch();
  if (!std::exchange(saving_, true)) spawn("saving guests' epochs", save_epochs());
}

Task<> FencedLedgerClient::save_epochs() {
  co_await sleep(1s);  // a pause must not wait for it, and one write does for many moves
  const auto saved = epochs_;
  std::string text;
  for (const auto& [guest, seen] : saved) {
    const std::string line = fmt::format("{} {} {}\n", guest, seen.first, seen.second);
    text += line + line;
  }
  const auto error = co_await try_await(blocking().run([&] { replace_file(epochs_file_, text); }));
  saving_ = error || saved != epochs_;
  if (saving_) spawn("saving guests' epochs", save_epochs());
}

}  // namespace gangway::ledger
