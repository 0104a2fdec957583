#include "move/verification.h"

#include "base/names.h"

namespace gangway::move {

guest::Doubt ordered_doubt(const proto::Gang& gang, const proto::OpenedMove& move) {
  if (gang.verify_full()) return "the drain has --verify full";
  if (move.verify_full()) return kAfterBrokenPromise;
  return std::nullopt;
}

proto::Verification describe(const guest::MemoryVerifier& verifier) {
  proto::Verification verification;
  verification.set_read_all(verifier.doubt().has_value());
  verification.set_reason(
      verifier.doubt().value_or("the kernel showed no other way into its memory"));
  verification.set_pages_read(verifier.pages_read_in_pause());
  return bounded(verification);
}

proto::Verification bounded(const proto::Verification& verification) {
  constexpr size_t kMaxReason = 200;
  proto::Verification cut;
  cut.set_read_all(verification.read_all());
  cut.set_reason(plain_ascii(verification.reason().substr(0, kMaxReason)));
  cut.set_pages_read(verification.pages_read());
  return cut;
}

Task<bool> matches_root(guest::LocalGuest& instance, const proto::UncommittedMove& move) {
  if (move.device_state_digest().size() != sizeof(page::Digest)) co_return false;
  const Semaphore::Permit permit = co_await instance.lock();
  co_await compute().run([&] { instance.memory().look_at_mappings(); });
  const auto pages = page::members_of((co_await instance.survey_use(compute())).as_set());
  co_await instance.rehash(pages, compute(), Priority::kNormal);
  co_return co_await instance.table().has_stored_root(
      move.root(), load<page::Digest>(as_bytes(move.device_state_digest()).data()));
}

}  // namespace gangway::move
