#include "etcd/supervisor/admissions.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "etcd/supervisor/issuer.h"
#include "etcd/supervisor/member.h"
#include "net/https.h"
#include "net/revocation_lists.h"

namespace gangway::etcd {
namespace {

constexpr Duration kRoundInterval = 10s;
constexpr Duration kHandshakeTimeout = 2s;

std::string text_of(const ASN1_INTEGER* serial) {
  return std::string(as_text({ASN1_STRING_get0_data(serial), size_t(ASN1_STRING_length(serial))}));
}

}  // namespace

// A certificate that is lost from the file counts as never shown, which admits nobody.
Admissions::Admissions(const SupervisorSettings& settings, net::Credentials& credentials, Path file)
    : settings_(settings), credentials_(credentials), file_(std::move(file)) {
  const std::shared_ptr<BIO> input(BIO_new_file(file_.c_str(), "r"), BIO_free);
  while (X509* next = input ? PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr) : nullptr)
    shown_.push_back(describe(std::shared_ptr<X509>(next, X509_free).get()));
  ERR_clear_error();  // the end of the file is one
  saved_ = shown_;
}

Admissions::Certificate Admissions::describe(X509* certificate) {
  const std::shared_ptr<BIO> output(BIO_new(BIO_s_mem()), BIO_free);
  PEM_write_bio_X509(output.get(), certificate);
  char* pem = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &pem);
  std::array<char, 256> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(),
                            name.size());
  return {name.data(),
          text_of(X509_get0_serialNumber(certificate)),
          {pem, size},
          expiry_of(certificate)};
}

const Admissions::Certificate* Admissions::latest_of(const std::string& name) const {
  const auto found = std::ranges::find(shown_.rbegin(), shown_.rend(), name, &Certificate::name);
  return found == shown_.rend() ? nullptr : &*found;
}

const std::set<std::string>& Admissions::listed_serials() {
  if (settings_.tls.revoked.empty()) return listed_;
  try {
    const net::RevocationLists lists = net::read_revocation_lists(settings_.tls.revoked);
    listed_.clear();
    for (const auto& list : lists) {
      const auto* entries = X509_CRL_get_REVOKED(list.get());
      for (int i = 0; i < sk_X509_REVOKED_num(entries); ++i)
        listed_.insert(text_of(X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, i))));
    }
  } catch (const Error& error) {
    spdlog::debug("{}", error.what());  // Credentials warns of it
  }
  return listed_;
}

std::set<std::string> Admissions::refused_serials() {
  std::set<std::string> serials = listed_serials();
  for (const Certificate& each : shown_) {
    if (each.expiry_unix_seconds < unix_ms() / 1000) serials.insert(each.serial);
  }
  return serials;
}

Task<std::set<std::string>> Admissions::members_signed_by(std::string issuer) {
  const auto listed = std::views::keys(settings_.members);
  std::set<std::string> names(listed.begin(), listed.end());
  co_await look_at(names);
  std::erase_if(names, [&](const std::string& name) {
    const Certificate* latest = latest_of(name);
    return latest == nullptr || !has_signed(issuer, latest->pem);
  });
  co_return names;
}

Admissions::Verdict Admissions::verdict() {
  Verdict verdict;
  const auto listed = std::views::keys(settings_.members);
  std::set<std::string> names = voters_;
  names.insert(listed.begin(), listed.end());
  for (const Certificate& each : shown_) names.insert(each.name);
  std::string admitted;
  for (const std::string& name : names) {
    const Certificate* latest = latest_of(name);
    if (refused_.contains(name) ||
        (latest != nullptr ? credentials_.is_revoked({.serial = latest->serial})
                           : !listed_serials().empty())) {
      verdict.shut_out.insert(name);
    } else if (latest != nullptr) {
      admitted += latest->pem;
    }
  }
  if (!verdict.shut_out.empty()) verdict.only = admitted;
  return verdict;
}

Task<Admissions::Verdict> Admissions::decide() {
  for (std::set<std::string> asked;;) {
    Verdict next = verdict();
    if (std::ranges::includes(asked, next.shut_out)) co_return next;
    co_await look_at(next.shut_out);
    asked.merge(next.shut_out);
  }
}

Task<> Admissions::look_around() {
  const bool is_round = now() >= next_round_;
  if (is_round) next_round_ = now() + kRoundInterval;
  std::set<std::string> due;
  for (const auto& [name, address] : settings_.members) {
    if (is_round || latest_of(name) == nullptr) due.insert(name);
  }
  co_await look_at(due);
}

Task<> Admissions::look_at(std::set<std::string> names) {
  TaskGroup looks;
  for (const std::string& name : names) {
    if (settings_.members.contains(name)) looks.start(look_at_one(name));
  }
  co_await looks.join();
}

Task<> Admissions::look_at_one(std::string name) {
  net::HttpsStream stream(asio::ip::tcp::socket(loop()), credentials_);
  stream.allow(kHandshakeTimeout);
  const std::string address = address_of(settings_.members.at(name), Port::kSupervisor);
  const auto failure = co_await try_await(stream.connect(address));
  if (stream.was_peer_revoked()) refused_.insert(name);
  if (failure || stream.peer.name != name || stream.peer.role != net::Identity::Role::kControl)
    co_return;
  refused_.erase(name);
  const Certificate certificate = describe(SSL_get0_peer_certificate(stream.tls.native_handle()));
  if (const Certificate* latest = latest_of(name); latest == nullptr || *latest != certificate) {
    std::erase(shown_, certificate);
    shown_.push_back(certificate);
  }
  save();
}

bool Admissions::knows_unlisted() const {
  return !std::ranges::all_of(shown_,
                              [&](auto& each) { return settings_.members.contains(each.name); });
}

void Admissions::forget_unlisted() {
  std::erase_if(shown_, [&](const auto& each) { return !settings_.members.contains(each.name); });
  save();
}

void Admissions::save() {
  if (shown_ == saved_) return;
  std::string text;
  for (const Certificate& each : shown_) text += each.pem;
  try {
    replace_file(file_, text);
    saved_ = shown_;
  } catch (const Error& error) {  // the supervisor must answer on a full disk too
    spdlog::warn("{}", error.what());
  }
}

}  // namespace gangway::etcd
