#include "ledger/rules/questions.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <map>

#include "base/bytes.h"
#include "base/error.h"
#include "ledger/rules/vault_keys.h"

namespace gangway::ledger {
namespace {

constexpr size_t kNoncesKept = 65536;  // only the coordinator's questions push one out

std::string digest_of(const std::string& text, uint64_t nonce) {
  return hmac(fmt::format("{:016x}", nonce), text);
}

// The key also signs answers, whose text never begins with a zero byte.
uint64_t signature_of(const std::string& digest, const std::string& key) {
  return load<uint64_t>(as_bytes(hmac(key, '\0' + digest)).data());
}

constexpr std::string_view kNameNeed = "name ";
constexpr size_t kAliasDigits = 32;

std::string alias_of(std::string_view uuid) {
  return absl::BytesToHexString(hmac(uuid, "alias")).substr(0, kAliasDigits);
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

std::string need_of_name(const proto::LibvirtDomain& domain) {
  return fmt::format("{}{} {}", kNameNeed, alias_of(domain.uuid()), domain.name());
}

void reveal_uuids(std::vector<std::string>& needs, const std::vector<std::string>& own) {
  std::map<std::string, std::string> uuids;
  for (const std::string& uuid : own) uuids[alias_of(uuid)] = uuid;
  for (std::string& need : needs) {
    if (!need.starts_with(kNameNeed)) continue;
    const auto found = uuids.find(need.substr(kNameNeed.size(), kAliasDigits));
    need.replace(kNameNeed.size(), kAliasDigits, found != uuids.end() ? found->second : "unknown");
  }
}

}  // namespace gangway::ledger
