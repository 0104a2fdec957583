#include "replication/allowance.h"

#include "ledger/rules/proofs.h"
#include "vault/image.h"

namespace gangway::replication {
namespace {

constexpr uint64_t kSeed = 1;  // that of a ticket for fingerprints is a hash

}  // namespace

uint64_t log_bytes_for(size_t pages, size_t zero_pages) {
  // The page and its label, and what MirrorShares adds for a frame that comes out of order.
  constexpr uint64_t kBytesForPage = 4 * vault::kBlockSize;
  return pages * kBytesForPage + (pages + zero_pages) * 2 * vault::kMapEntrySize;
}

proto::Allowance make_allowance(std::string_view key, uint32_t transfer, uint64_t bytes) {
  proto::Allowance allowance;
  allowance.set_transfer(transfer);
  allowance.set_bytes(bytes);
  const std::string ticket =
      ledger::make_ticket(key, kSeed, std::array<uint64_t, 2>{transfer, bytes});
  allowance.set_ticket(load<uint64_t>(as_bytes(ticket).data()));
  return allowance;
}

bool is_genuine(const proto::Allowance& allowance, std::string_view key) {
  return !key.empty() && make_allowance(key, allowance.transfer(), allowance.bytes()).ticket() ==
                             allowance.ticket();
}

std::optional<proto::Allowance> AllowanceMaker::for_offer(size_t pages, size_t zero_pages) {
  if (needed_ == 0) {
    needed_ = vault::kMaxFrameBytes;  // for the manifest, with the device state
    last_.set_transfer(random_id());
  }
  needed_ += log_bytes_for(pages, zero_pages);
  if (needed_ <= last_.bytes()) return std::nullopt;
  return last_ = make_allowance(key_, last_.transfer(), needed_ + needed_ / 4);
}

}  // namespace gangway::replication
