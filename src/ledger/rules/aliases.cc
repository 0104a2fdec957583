#include "ledger/rules/aliases.h"

#include <absl/strings/escaping.h>

#include <map>

#include "ledger/rules/vault_keys.h"

namespace gangway::ledger {
namespace {

constexpr size_t kProofBytes = 16;
constexpr std::string_view kNameNeed = "name ";  // see guest/libvirt/definition/needs.h

std::string proof_of(std::string_view uuid, const std::string& host) {
  return hmac(uuid, "is on " + host).substr(0, kProofBytes);
}

std::string signature_of(const proto::AskLibvirt& question, std::string_view key,
                         const proto::LibvirtAnswer& answer) {
  proto::AskLibvirt asked;
  asked.set_nonce(question.nonce());
  *asked.mutable_uuids() = question.uuids();
  proto::LibvirtAnswer found;
  found.set_error(answer.error());
  *found.mutable_running() = answer.running();
  *found.mutable_running_proofs() = answer.running_proofs();
  *found.mutable_guarded() = answer.guarded();
  *found.mutable_defined() = answer.defined();
  *found.mutable_defined_proofs() = answer.defined_proofs();
  found.set_former_hosts(answer.former_hosts());
  return hmac(hmac(key, asked.SerializeAsString()), found.SerializeAsString())
      .substr(0, kProofBytes);
}

}  // namespace

std::string alias_of(std::string_view uuid) {
  return absl::BytesToHexString(hmac(uuid, "alias").substr(0, kProofBytes));
}

proto::AskLibvirt with_uuids(proto::AskLibvirt question, const std::vector<std::string>& known) {
  std::map<std::string, std::string> uuids;
  for (const std::string& uuid : known) uuids[alias_of(uuid)] = uuid;
  const auto uuid_of = [&](const std::string& alias) {
    return uuids.contains(alias) ? uuids.at(alias) : kUnknownUuid;
  };
  for (std::string& alias : *question.mutable_uuids()) alias = uuid_of(alias);
  for (std::string& need : *question.mutable_needs()) {
    if (!need.starts_with(kNameNeed)) continue;
    const size_t length = need.find(' ', kNameNeed.size()) - kNameNeed.size();
    need.replace(kNameNeed.size(), length, uuid_of(need.substr(kNameNeed.size(), length)));
  }
  return question;
}

void sign_answer(const proto::AskLibvirt& question, const proto::AskLibvirt& uuids,
                 const std::string& host, std::string_view key, proto::LibvirtAnswer& answer) {
  if (question.uuids().empty()) return;
  for (const uint32_t index : answer.running())
    answer.add_running_proofs(proof_of(uuids.uuids(index), host));
  for (const uint32_t index : answer.defined())
    answer.add_defined_proofs(proof_of(uuids.uuids(index), host));
  answer.set_signature(signature_of(question, key, answer));
}

bool check_answer(const proto::AskLibvirt& question, const std::vector<std::string>& uuids,
                  const proto::HostRecord& host, proto::LibvirtAnswer& answer) {
  // A signature is good for one nonce, so the time of this comparison tells nothing of use.
  if (host.answer_key().empty() ||
      answer.signature() != signature_of(question, host.answer_key(), answer)) {
    return false;
  }
  const auto keep_proven = [&](auto& indexes, const auto& proofs) {
    std::vector<uint32_t> proven;
    for (int i = 0; i < std::min(indexes.size(), proofs.size()); ++i) {
      if (indexes[i] < uuids.size() && proofs[i] == proof_of(uuids[indexes[i]], host.name()))
        proven.push_back(indexes[i]);
    }
    indexes.Assign(proven.begin(), proven.end());
  };
  keep_proven(*answer.mutable_running(), answer.running_proofs());
  keep_proven(*answer.mutable_defined(), answer.defined_proofs());
  return true;
}

}  // namespace gangway::ledger
