#include "ledger/rules/questions.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/error.h"
#include "ledger/rules/vault_keys.h"

namespace gangway::ledger {
namespace {

constexpr size_t kNoncesKept = 65536;  // only the coordinator's questions push one out

std::string digest_of(const std::string& text, uint64_t nonce) {
  return hmac(fmt::format("{:016x}", nonce), text);
}

// The key also signs answers. Their text is a message, which never begins with a zero byte.
uint64_t signature_of(const std::string& digest, const std::string& key) {
  return load<uint64_t>(as_bytes(hmac(key, '\0' + digest)).data());
}

}  // namespace

proto::Signatures sign_text(const std::string& text, const std::vector<std::string>& keys) {
  proto::Signatures signatures;
  signatures.set_nonce(random_id());
  const std::string digest = digest_of(text, signatures.nonce());
  for (const std::string& key : keys) {
    if (!key.empty()) signatures.add_for_hosts(signature_of(digest, key));
  }
  return signatures;
}

void QuestionCheck::require_signed(const std::string& text, const proto::Signatures& signatures) {
  const uint64_t own = signature_of(digest_of(text, signatures.nonce()), key_);
  if (std::ranges::count(signatures.for_hosts(), own) == 0)
    throw Error(Error::kDenied, "the coordinator has not signed that question for this host");
  if (!answered_.insert(signatures.nonce()).second)
    throw Error(Error::kDenied, "this host has answered that question before");
  in_order_.push_back(signatures.nonce());
  if (in_order_.size() <= kNoncesKept) return;
  answered_.erase(in_order_.front());
  in_order_.pop_front();
}

}  // namespace gangway::ledger
