#include "ca/authority.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sys/file.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/error.h"
#include "base/names.h"
#include "ca/revoked_names.h"
#include "net/address.h"
#include "net/revocation_lists.h"

namespace gangway::ca {
namespace {

constexpr int kAuthorityDays = 20 * 365;
constexpr long kClockSlackSeconds = 24 * 3600;  // valid from yesterday, for hosts with slow clocks

void require(bool worked) {
  if (!worked) throw Error(Error::kFailed, "making a certificate: {}", net::tls_error());
}

template <typename T>
std::shared_ptr<T> own(T* object, void (*release)(T*)) {
  require(object != nullptr);
  return {object, release};
}

template <typename T>
std::shared_ptr<T> read_pem(const Path& path, T* (*read)(BIO*, T**, pem_password_cb*, void*),
                            void (*release)(T*)) {
  const std::string text = read_file(path);
  const auto input = own(BIO_new_mem_buf(text.data(), text.size()), BIO_free_all);
  T* object = read(input.get(), nullptr, nullptr, nullptr);
  if (object == nullptr)
    throw Error(Error::kInvalid, "reading {}: {}", path.string(), net::tls_error());
  return {object, release};
}

template <typename Write, typename... Arguments>
std::string to_pem(Write write, Arguments... arguments) {
  const auto output = own(BIO_new(BIO_s_mem()), BIO_free_all);
  require(write(output.get(), arguments...) == 1);
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &text);
  return {text, size};
}

std::string key_to_pem(const EVP_PKEY* key) {
  return to_pem(PEM_write_bio_PrivateKey, key, nullptr, nullptr, 0, nullptr, nullptr);
}

using Serials = std::vector<std::pair<uint64_t, std::string>>;  // each with a name or a role

// A line may begin with part of another, which an earlier release left on a full disk. The
// certificate of that part was never written.
Serials read_serials(const Path& file) {
  constexpr size_t kDigits = 16;
  Serials serials;
  const std::string text = read_file(file);
  const std::vector<absl::string_view> lines = absl::StrSplit(text, '\n');
  for (size_t i = 0; i < lines.size(); ++i) {
    const std::vector<std::string> words =
        absl::StrSplit(lines[i], absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    const std::string digits = words.size() < 2 ? "" : words[words.size() - 2];
    uint64_t serial = 0;
    if (digits.size() >= kDigits &&
        absl::SimpleHexAtoi(digits.substr(digits.size() - kDigits), &serial)) {
      serials.emplace_back(serial, words.back());
    } else if (!words.empty() && i + 1 != lines.size()) {
      throw Error(Error::kCorrupt, "line {} of {} is damaged, and may hide a certificate; mend it",
                  i + 1, file.string());
    }
  }
  return serials;
}

void add_serial(const Path& file, uint64_t serial, std::string_view word) {
  Serials serials = std::filesystem::exists(file) ? read_serials(file) : Serials();
  serials.emplace_back(serial, word);
  std::string text;
  for (const auto& each : serials) text += fmt::format("{:016x} {}\n", each.first, each.second);
  replace_file(file, text, 0644);
}

// The lists are read and replaced, so commands take turns.
File lock(const Path& directory) {
  File turn = File::open(directory / ".lock", O_RDWR | O_CREAT, 0644);
  if (::flock(turn.descriptor(), LOCK_EX) != 0) throw system_error("locking " + directory.string());
  return turn;
}

std::shared_ptr<EVP_PKEY> new_key() { return own(EVP_EC_gen("P-256"), EVP_PKEY_free); }

std::shared_ptr<EVP_PKEY> requested_key(const Path& file) {
  constexpr int kLeastSecurityBits = 112;  // those of RSA with 2048 bits
  const auto request = read_pem(file, PEM_read_bio_X509_REQ, X509_REQ_free);
  const auto key = own(X509_REQ_get_pubkey(request.get()), EVP_PKEY_free);
  if (X509_REQ_verify(request.get(), key.get()) != 1) {
    throw Error(Error::kInvalid, "the request {} is not signed by its key: {}", file.string(),
                net::tls_error());
  }
  if (!(EVP_PKEY_is_a(key.get(), "EC") || EVP_PKEY_is_a(key.get(), "RSA")) ||
      EVP_PKEY_get_security_bits(key.get()) < kLeastSecurityBits) {
    throw Error(Error::kInvalid, "the key of {} must be ECDSA, or RSA with 2048 bits or more",
                file.string());
  }
  return key;
}

std::shared_ptr<X509> new_certificate(EVP_PKEY* key, uint64_t serial, int days) {
  auto certificate = own(X509_new(), X509_free);
  require(X509_set_version(certificate.get(), X509_VERSION_3) &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate.get()), serial) &&
          X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -kClockSlackSeconds) &&
          X509_time_adj_ex(X509_getm_notAfter(certificate.get()), days, 0, nullptr) &&
          X509_set_pubkey(certificate.get(), key));
  return certificate;
}

void add_to_subject(X509* certificate, int field, std::string_view text) {
  require(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field, MBSTRING_UTF8,
                                     as_bytes(text).data(), text.size(), -1, 0));
}

void add_extension(X509* certificate, int kind, const std::string& text) {
  const auto extension =
      own(X509V3_EXT_nconf_nid(nullptr, nullptr, kind, text.c_str()), X509_EXTENSION_free);
  require(X509_add_ext(certificate, extension.get(), -1));
}

// By its hash, as other tools do. An authority that they renew must keep that name, or all that it
// has signed becomes invalid.
void name_own_key(X509* certificate) {
  std::array<uint8_t, SHA_DIGEST_LENGTH> hash{};
  require(X509_pubkey_digest(certificate, EVP_sha1(), hash.data(), nullptr));
  add_extension(certificate, NID_subject_key_identifier,
                fmt::format("{:02x}", fmt::join(hash, "")));
}

// Strict clients, such as Python from 3.13 on, want a certificate to name its issuer's key. An
// authority of an earlier release has no such name.
void name_issuers_key(X509* certificate, X509* issuer) {
  const ASN1_OCTET_STRING* name = X509_get0_subject_key_id(issuer);
  if (name == nullptr) return;
  AUTHORITY_KEYID value{.keyid = const_cast<ASN1_OCTET_STRING*>(name)};
  require(X509_add1_ext_i2d(certificate, NID_authority_key_identifier, &value, 0, 0) == 1);
}

void sign(X509* certificate, X509* issuer, EVP_PKEY* key) {
  if (issuer != certificate) name_issuers_key(certificate, issuer);
  require(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) &&
          X509_sign(certificate, key, EVP_sha256()));
}

void sign(X509_CRL* list, const X509* issuer, EVP_PKEY* key) {
  const auto since = own(X509_gmtime_adj(nullptr, -kClockSlackSeconds), ASN1_TIME_free);
  // It lasts as long as the authority: a list that expired would cut every host off at once.
  require(X509_CRL_set_version(list, X509_CRL_VERSION_2) &&
          X509_CRL_set_issuer_name(list, X509_get_subject_name(issuer)) &&
          X509_CRL_set1_lastUpdate(list, since.get()) &&
          X509_CRL_set1_nextUpdate(list, X509_get0_notAfter(issuer)) && X509_CRL_sort(list) &&
          X509_CRL_sign(list, key, EVP_sha256()));
}

void publish(const net::RevocationLists& lists, const Path& path) {
  std::string text;
  for (const auto& list : lists) text += to_pem(PEM_write_bio_X509_CRL, list.get());
  replace_file(path, text, 0644);
}

std::string alternative_names(const std::vector<std::string>& addresses) {
  std::vector<std::string> names;
  for (const std::string& address : addresses) {
    if (const auto ip = net::ip_in(address)) {
      names.push_back("IP:" + ip->to_string());
      continue;
    }
    check_name("an address", address);
    // No DNS name is made of numbers alone.
    if (address.find_first_not_of("0123456789.") == std::string::npos)
      throw Error(Error::kInvalid, "\"{}\" is neither an IP address nor a DNS name", address);
    names.push_back("DNS:" + address);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

uint64_t serial_in(const Path& certificate) {
  uint64_t serial = 0;
  ASN1_INTEGER_get_uint64(
      &serial, X509_get0_serialNumber(read_pem(certificate, PEM_read_bio_X509, X509_free).get()));
  return serial;
}

// By serial. An earlier release did not record them.
std::map<uint64_t, std::string> read_roles(const Path& directory) {
  if (!std::filesystem::exists(directory / "roles.txt")) return {};
  const Serials roles = read_serials(directory / "roles.txt");
  return {roles.begin(), roles.end()};
}

bool is_listed(X509_CRL* list, uint64_t serial) {
  const auto number = own(ASN1_INTEGER_new(), ASN1_INTEGER_free);
  require(ASN1_INTEGER_set_uint64(number.get(), serial));
  return X509_CRL_get0_by_serial(list, nullptr, number.get()) != 0;
}

// Leaves out the last serial. A machine's two daemons may have one name, so if that is a daemon's,
// this also leaves out the other daemon's last. An earlier release did not record roles.
void drop_current(const std::string& name, std::vector<uint64_t>& serials, const Path& directory) {
  using Role = net::Identity::Role;
  const Path latest = directory / (name + ".pem");
  std::map<uint64_t, std::string> roles = read_roles(directory);
  const auto has_role = [&](uint64_t serial) { return roles.contains(serial); };
  if (!has_role(serials.back()) &&
      (std::ranges::any_of(serials, has_role) ||
       (is_regular_file(latest) && serial_in(latest) != serials.back()))) {
    throw Error(Error::kConflict,
                "the last `gangway certs issue` for {} has failed, so it still needs an earlier "
                "certificate; issue it again first",
                name);
  }
  const std::string last = roles[serials.back()];
  serials.pop_back();
  const std::string_view host = net::name_of(Role::kHost), control = net::name_of(Role::kControl);
  if (last != host && last != control) return;
  const auto other = std::find_if(serials.rbegin(), serials.rend(), [&](uint64_t serial) {
    return roles[serial] == (last == host ? control : host);
  });
  if (other != serials.rend()) serials.erase(std::next(other).base());
}

// Its keys may be kept elsewhere.
bool holds_authority(const Path& directory) {
  return std::ranges::any_of(
      std::array{"ca.key", "control-ca.key", "issued.txt"},
      [&](const char* name) { return std::filesystem::exists(directory / name); });
}

}  // namespace

Authority::Signer Authority::make_signer(const Path& directory, const std::string& name,
                                         const Signer* parent) {
  Signer made{.key = new_key()};
  made.certificate = new_certificate(made.key.get(), random_id(), kAuthorityDays);
  X509* certificate = made.certificate.get();
  // A name of its own lets hosts trust two authorities while one replaces the other.
  add_to_subject(certificate, NID_commonName,
                 fmt::format("gangway-{:08x}", static_cast<uint32_t>(random_id())));
  add_extension(certificate, NID_basic_constraints, "critical,CA:TRUE");
  add_extension(certificate, NID_key_usage, "critical,keyCertSign,cRLSign");
  name_own_key(certificate);
  const Signer& signer = parent != nullptr ? *parent : made;
  sign(certificate, signer.certificate.get(), signer.key.get());
  replace_file(directory / (name + ".pem"), to_pem(PEM_write_bio_X509, certificate), 0644);
  replace_file(directory / (name + ".key"), key_to_pem(made.key.get()));
  return made;
}

Authority::Signer Authority::load_signer(const Path& directory, const std::string& name) {
  if (!std::filesystem::exists(directory / (name + ".key"))) {
    if (holds_authority(directory))
      throw Error(Error::kInvalid, "the authority in {} lacks its {}.key", directory.string(),
                  name);
    throw Error(Error::kInvalid, "{0} holds no authority; make one with: gangway certs init {0}",
                directory.string());
  }
  return {read_pem(directory / (name + ".pem"), PEM_read_bio_X509, X509_free),
          read_pem(directory / (name + ".key"), PEM_read_bio_PrivateKey, EVP_PKEY_free)};
}

Authority Authority::create(const Path& directory) {
  if (holds_authority(directory)) {
    throw Error(Error::kConflict, "{} already holds an authority", directory.string());
  }
  for (const char* name : {"ca.pem", "control-ca.pem", "revoked.pem"}) {
    if (std::filesystem::exists(directory / name)) {
      throw Error(Error::kConflict, "{} has another authority's {}; choose a new folder",
                  directory.string(), name);
    }
  }
  std::filesystem::create_directories(directory);
  const Signer root = make_signer(directory, "ca", nullptr);
  make_signer(directory, "control-ca", &root);
  const auto list = own(X509_CRL_new(), X509_CRL_free);
  sign(list.get(), root.certificate.get(), root.key.get());
  publish({list}, directory / "revoked.pem");
  replace_file(directory / "issued.txt", "", 0644);
  return Authority(directory);
}

Authority::Authority(Path directory)
    : directory_(std::move(directory)),
      root_(load_signer(directory_, "ca")),
      control_(load_signer(directory_, "control-ca")) {}

void Authority::check(const net::Identity& holder, const std::vector<std::string>& addresses) {
  check_name("a certificate's holder", holder.name);
  if (holder.name == "ca" || holder.name == "control-ca" || holder.name == "revoked") {
    throw Error(Error::kInvalid, "the name \"{}\" is the authority's own", holder.name);
  }
  if (holder.role == net::Identity::Role::kHost) check_name("a host's rack", holder.rack);
  alternative_names(addresses);
}

net::TlsFiles Authority::issue(const net::Identity& holder,
                               const std::vector<std::string>& addresses, int days,
                               const std::optional<Path>& request) const {
  check(holder, addresses);
  const uint64_t serial = random_id();
  const auto key = request ? requested_key(*request) : new_key();
  const auto certificate = new_certificate(key.get(), serial, days);
  if (holder.role == net::Identity::Role::kHost) {
    add_to_subject(certificate.get(), NID_localityName, holder.rack);
  }
  add_to_subject(certificate.get(), NID_organizationalUnitName, net::name_of(holder.role));
  add_to_subject(certificate.get(), NID_commonName, holder.name);
  add_extension(certificate.get(), NID_ext_key_usage, "serverAuth,clientAuth");
  if (const std::string names = alternative_names(addresses); !names.empty()) {
    add_extension(certificate.get(), NID_subject_alt_name, names);
  }
  const Signer& signer = holder.role == net::Identity::Role::kControl ? control_ : root_;
  sign(certificate.get(), signer.certificate.get(), signer.key.get());
  std::string chain = to_pem(PEM_write_bio_X509, certificate.get());
  if (&signer != &root_) chain += to_pem(PEM_write_bio_X509, signer.certificate.get());

  const File turn = lock(directory_);
  // First, so that no certificate exists that could not be revoked.
  add_serial(directory_ / "issued.txt", serial, holder.name);
  net::TlsFiles files{directory_ / "ca.pem", directory_ / (holder.name + ".pem")};
  if (!request) {
    files.key = directory_ / (holder.name + ".key");
    replace_file(files.key, key_to_pem(key.get()), 0600);
  }
  replace_file(files.certificate, chain, 0644);
  // Last, so that it also shows which issues have finished.
  add_serial(directory_ / "roles.txt", serial, net::name_of(holder.role));
  return files;
}

std::vector<uint64_t> Authority::serials_of(const std::string& name) const {
  std::vector<uint64_t> serials;
  for (const auto& [serial, holder] : read_serials(directory_ / "issued.txt")) {
    if (holder == name) serials.push_back(serial);
  }
  if (serials.empty()) throw Error(Error::kNotFound, "no certificate was issued to \"{}\"", name);
  return serials;
}

size_t Authority::revoke(const std::string& name, Which which) const {
  const File turn = lock(directory_);
  std::vector<uint64_t> serials = serials_of(name);
  if (which == Which::kSuperseded) drop_current(name, serials, directory_);

  // Another authority's list may have been appended, and its revocations must last.
  const net::RevocationLists lists = net::read_revocation_lists(revocation_list());
  const auto& list = lists.front();
  const auto today = own(X509_gmtime_adj(nullptr, 0), ASN1_TIME_free);
  size_t added = 0;
  for (const uint64_t serial : serials) {
    if (is_listed(list.get(), serial)) continue;
    const auto number = own(ASN1_INTEGER_new(), ASN1_INTEGER_free);
    require(ASN1_INTEGER_set_uint64(number.get(), serial));
    X509_REVOKED* entry = X509_REVOKED_new();  // the list will own it
    require(entry != nullptr && X509_REVOKED_set_serialNumber(entry, number.get()) &&
            X509_REVOKED_set_revocationDate(entry, today.get()) &&
            X509_CRL_add0_revoked(list.get(), entry));
    ++added;
  }
  sign(list.get(), root_.certificate.get(), root_.key.get());
  publish(lists, revocation_list());
  return added;
}

bool is_revoked(const Path& directory, const net::Identity& holder) {
  const net::RevocationLists lists = net::read_revocation_lists(directory / "revoked.pem");
  std::map<uint64_t, std::string> roles = read_roles(directory);
  bool is_last_revoked = false, is_last_of_role_revoked = false;
  for (const auto& [serial, name] : read_serials(directory / "issued.txt")) {
    if (name != holder.name) continue;
    is_last_revoked = std::ranges::any_of(
        lists, [number = serial](const auto& list) { return is_listed(list.get(), number); });
    if (roles[serial] == net::name_of(holder.role)) is_last_of_role_revoked = is_last_revoked;
  }
  return is_last_revoked || is_last_of_role_revoked;
}

}  // namespace gangway::ca
