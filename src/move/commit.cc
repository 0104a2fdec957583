#include "move/commit.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "vault/unwritten.h"

namespace gangway::move {

Task<proto::Image> finish_image(vault::ImageDraft& draft, std::string device_state,
                                Path directory) {
  const proto::Image image = co_await draft.finish(std::move(device_state));
  const auto frames = draft.unwritten();
  co_await blocking().run([&] { vault::save_unwritten(directory, frames); }, Priority::kUrgent);
  co_return image;
}

Task<bool> save_image(ledger::FencedLedgerClient& ledger, vault::ImageDraft& draft,
                      const guest::Copy& copy, Path directory) {
  std::vector<std::string> hosts;
  const auto sync = [&]() -> Task<> { hosts = co_await draft.sync(); };
  if (const auto error = co_await attempt(sync())) {
    spdlog::warn("the image must be saved by repair: {}: guest={}", error->what(), copy.name());
  } else {
    vault::remove_unwritten(directory);
  }
  const auto tell = [&]() -> Task<> {
    co_await ledger.retry_until_answered(
        ledger::synced_request(ledger.self(), copy.name(), move_that_made(copy.instance()), hosts));
  };
  co_return !co_await attempt(tell()) && !hosts.empty();
}

Task<ledger::RunDecision> report_check(ledger::FencedLedgerClient& ledger, const guest::Copy& copy,
                                       MoveId move, proto::MoveAccount account) {
  proto::ChangeGuest change =
      ledger::checked_request(copy.name(), move, proto::MoveRecord::CHECKED);
  *change.mutable_checked()->mutable_account() = account;
  const auto record = co_await ledger.retry_until_answered(change);
  if (record && record->uncommitted().move().has_account()) co_return ledger::RunDecision::kKeep;
  // The move may have ended before the report arrived.
  co_await report_account(ledger, move, std::move(account));
  const bool ended = record && ledger::may_run(*record, ledger.self(), copy.instance()) ==
                                   ledger::RunDecision::kEnd;
  co_return ended ? ledger::RunDecision::kEnd : ledger::RunDecision::kKeep;
}

Task<> check_after_restart(ledger::FencedLedgerClient& ledger, const proto::GuestRecord& record,
                           guest::Copy* copy) {
  const proto::UncommittedMove& uncommitted = record.uncommitted();
  const std::string& state_digest = uncommitted.device_state_digest();
  const bool can_check = copy != nullptr && state_digest.size() == sizeof(page::Digest);
  proto::ChangeGuest change =
      ledger::checked_request(record.definition().name(), MoveId{uncommitted.move().id()},
                              can_check ? proto::MoveRecord::CHECKED : proto::MoveRecord::SKIPPED);
  if (can_check) {
    const Gate::Pass pass = co_await copy->lock();
    std::vector<PageNumber> pages(copy->pages());
    std::iota(pages.begin(), pages.end(), 0);
    co_await copy->rehash(pages, compute(), Priority::kNormal);
    const page::Digest root = co_await copy->table().root_with_digest(
        load<page::Digest>(as_bytes(state_digest).data()), Priority::kNormal);
    if (as_text(root.bytes) != uncommitted.root()) {
      spdlog::error("a broken promise: the paused copy differs from what was sent: guest={}",
                    copy->name());
      // A root does not tell how many pages differ.
      change.mutable_checked()->mutable_account()->mutable_pause()->set_pages_wrongly_unread(1);
    }
  }
  co_await ledger.retry_until_answered(change);
}

Task<> report_account(ledger::FencedLedgerClient& ledger, MoveId move, proto::MoveAccount account) {
  proto::AccountForMove entry;
  entry.set_id(move);
  *entry.mutable_account() = std::move(account);
  co_await attempt(ledger.unfenced().account_for(entry));
}

}  // namespace gangway::move
