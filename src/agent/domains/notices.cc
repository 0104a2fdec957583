#include "agent/domains/notices.h"

#include <spdlog/spdlog.h>

namespace gangway::agent {
namespace {

constexpr size_t kMaxWaiting = 4096;      // the log has any others
constexpr size_t kBatchBytes = 2 * kKiB;  // the ledger takes 4 KiB

}  // namespace

void DomainNotices::add(const std::string& guest, std::string_view kind, const std::string& text) {
  check_on_loop();
  spdlog::info("{}: {}: guest={}", kind, text, guest);
  if (waiting_.size() >= kMaxWaiting) return;
  proto::Notices::Notice& notice = waiting_.emplace_back();
  notice.set_guest(guest);
  notice.set_kind(std::string(kind));
  notice.set_text(Error(Error::kFailed, "{:.400}", text).what());  // which is valid UTF-8
  if (waiting_.size() == 1) spawn("sending notices", send());
}

Task<> DomainNotices::send() {
  while (!waiting_.empty()) {
    proto::Notices batch;
    batch.set_id(random_id());
    for (size_t i = 0; i < waiting_.size() && batch.ByteSizeLong() < kBatchBytes; ++i)
      *batch.add_notices() = waiting_[i];
    for (bool stored = false; co_await try_await(ledger_.store_notices(batch), stored) || !stored;)
      co_await sleep(500ms);
    waiting_.erase(waiting_.begin(), waiting_.begin() + batch.notices_size());
  }
}

}  // namespace gangway::agent
