#include "ledger/client/slow_request.h"

#include "ledger/rules/reserve.h"

namespace gangway::ledger {
namespace {

// A second may see both its first piece and its last, so the pieces are spread as if there were one
// fewer.
constexpr uint64_t kPiecesInASecond = 8;
constexpr double kHeadersOfPieces = 1.15;

Duration spread(uint64_t bytes, uint64_t pace) {
  return from_seconds(static_cast<double>(bytes) / pace * kPiecesInASecond /
                      (kPiecesInASecond - 1));
}

}  // namespace

SlowRequest::SlowRequest(CallPacer::Grant grant)
    : grant_(std::move(grant)), next_(now() + spread(kHandshakeBytes, grant_.pace)) {}

Duration SlowRequest::time_for(uint64_t bytes, const CallPacer::Grant& grant) {
  return grant.pace == 0 ? Duration() : spread(bytes * kHeadersOfPieces, grant.pace);
}

Task<size_t> SlowRequest::acquire(size_t wanted) {
  while (now() < next_) co_await sleep(next_ - now());
  if (!grant_.holds()) throw Error(Error::kUnknown, "the rack's leader has changed");
  const size_t bytes = std::clamp<size_t>(grant_.pace / kPiecesInASecond, 1, wanted);
  next_ = now() + spread(bytes, grant_.pace);
  co_return bytes;
}

}  // namespace gangway::ledger
