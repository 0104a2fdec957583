#include "libvirt/checks/keys.h"

#include <absl/strings/escaping.h>
#include <libvirt/virterror.h>
#include <openssl/evp.h>

#include <map>
#include <mutex>

#include "base/absent.h"
#include "libvirt/connection/lookup.h"
#include "page/digest.h"

namespace gangway::libvirt {
namespace {

constexpr char kSecrets[] = "/etc/libvirt/secrets";

std::set<std::string> keys_of(pugi::xml_node domain) {
  std::set<std::string> names;
  for (const pugi::xpath_node& found :
       domain.select_nodes("devices//encryption/@secret|devices//encryption/secret/@uuid|"
                           "devices//encryption/secret/@usage")) {
    names.insert(found.attribute().value());
  }
  return names;
}

// Empty if there is none, and nothing if it cannot be read. libvirt gives no client a private
// secret, but keeps it in a file unless it is ephemeral.
std::optional<std::string> value_of(virConnectPtr connection, const std::string& name) {
  const auto secret = look_up_secret(connection, name, {VIR_SECRET_USAGE_TYPE_VOLUME});
  char uuid[VIR_UUID_STRING_BUFLEN];
  if (!secret || virSecretGetUUIDString(secret.get(), uuid) != 0) return "";
  size_t size = 0;
  if (const auto bytes = own(virSecretGetValue(secret.get(), &size, 0), free))
    return std::string(reinterpret_cast<const char*>(bytes.get()), size);
  if (virGetLastErrorCode() == VIR_ERR_NO_SECRET) return "";
  const auto text = read_or_absent(fmt::format("{}/{}.base64", kSecrets, uuid));
  std::string value;
  return text && absl::Base64Unescape(*text, &value) ? std::optional(value) : std::nullopt;
}

// scrypt takes 16 MiB and about 50 ms, so each result is remembered.
std::string fingerprint(const std::string& value, const std::string& salt) {
  constexpr uint64_t kCost = 1 << 14, kBlockSize = 8;
  constexpr size_t kMaxKept = 4096;
  static std::mutex mutex;
  static auto& known = *new std::map<std::string, std::string>;
  const std::string both(as_text(page::sha256(as_bytes(salt + '\0' + value)).bytes));
  const std::lock_guard lock(mutex);
  if (known.contains(both)) return known[both];
  std::array<uint8_t, 3> print{};
  if (EVP_PBE_scrypt(value.data(), value.size(), as_bytes(salt).data(), salt.size(), kCost,
                     kBlockSize, 1, 0, print.data(), print.size()) != 1) {
    throw Error(Error::kFailed, "there is no memory to compare its secret {:.100}", salt);
  }
  if (known.size() >= kMaxKept) known.clear();
  return known[both] = absl::BytesToHexString(std::string(as_text(print)));
}

}  // namespace

std::set<std::string> key_needs_of(virConnectPtr connection, pugi::xml_node definition,
                                   pugi::xml_node running) {
  const std::set<std::string> in_use = keys_of(running);
  std::set<std::string> needs;
  for (const std::string& name : keys_of(definition)) {
    const auto value = in_use.contains(name) ? "" : value_of(connection, name);
    if (!value) {
      throw Error(Error::kConflict,
                  "its next boot uses the secret {:.100}, which is private and in no file, so it "
                  "cannot be compared; set its value if it has none, define it with "
                  "ephemeral='no' if it is ephemeral, or start the domain with it",
                  name);
    }
    if (!value->empty()) needs.insert(fmt::format("key {} {}", fingerprint(*value, name), name));
  }
  return needs;
}

std::string why_key_differs(virConnectPtr connection, const std::string& print,
                            const std::string& name) {
  const std::string value = value_of(connection, name).value_or("");
  if (value.empty()) return fmt::format("has no secret {:.200}, or that has no value", name);
  if (fingerprint(value, name) == print) return "";
  return fmt::format("has another value in the secret {:.200}", name);
}

}  // namespace gangway::libvirt
