#include "ledger/rules/proofs.h"

#include <openssl/crypto.h>

#include "base/bytes.h"
#include "base/error.h"
#include "ledger/rules/vault_keys.h"

namespace gangway::ledger {
namespace {

constexpr size_t kSignatureBytes = 16;  // orders cross the capped uplink many times

bool equal_in_constant_time(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

uint32_t writer_mark(std::string_view gang, std::string_view writer) {
  return load<uint32_t>(as_bytes(hmac(gang, writer)).data());
}

std::string signature_of(const proto::DrainRecord& drain, const proto::MoveOrder& order) {
  // No name that the coordinator signs has a space in it.
  const std::string text = fmt::format(
      "{} {} {} {} {} {} {} {} {} {}", order.id(), order.term(), order.gang(), order.guest(),
      order.source(), order.destination(), order.max_pause_us(), order.replaces(),
      order.has_max_slowdown() ? order.max_slowdown() : 1, order.uuid());
  return hmac(drain.order_key(), text).substr(0, kSignatureBytes);
}

}  // namespace

uint64_t new_log_id(std::string_view gang, std::string_view writer) {
  return random_id() << 32 | writer_mark(gang, writer);
}

bool is_log_of(uint64_t log, std::string_view gang, std::string_view writer) {
  return static_cast<uint32_t>(log) == writer_mark(gang, writer);
}

std::string new_order_key() { return fmt::format("{:016x}{:016x}", random_id(), random_id()); }

void sign_order(const proto::DrainRecord& drain, proto::MoveOrder& order) {
  order.set_signature(signature_of(drain, order));
}

bool is_ordered(const proto::DrainRecord& drain, const std::string& guest,
                const std::string& source, const proto::ChangeGuest::OpenMove& move) {
  proto::MoveOrder order;
  order.set_id(move.id());
  order.set_term(move.term());
  order.set_gang(move.gang());
  order.set_guest(guest);
  order.set_source(source);
  order.set_destination(move.destination());
  order.set_max_pause_us(move.max_pause_us());
  if (move.has_max_slowdown()) order.set_max_slowdown(move.max_slowdown());
  order.set_replaces(move.replaces());
  order.set_uuid(move.definition().libvirt().uuid());
  return equal_in_constant_time(move.signature(), signature_of(drain, order));
}

std::string derive_ticket_key(const proto::DrainRecord& drain, std::string_view destination) {
  // The text of an order begins with a digit, so no signature reveals such a key.
  return hmac(drain.order_key(), fmt::format("tickets of {}", destination))
      .substr(0, kSignatureBytes);
}

void tell_tenant_secret(const proto::DrainRecord& drain, const std::string& dedup_domain,
                        proto::Gang& terms) {
  if (dedup_domain.empty() || terms.tenant_secrets().contains(dedup_domain)) return;
  const std::string secret = hmac(drain.order_key(), "fingerprints of " + dedup_domain);
  (*terms.mutable_tenant_secrets())[dedup_domain] = load<uint64_t>(as_bytes(secret).data());
}

std::string make_ticket(std::string_view key, uint64_t seed, std::span<const uint64_t> named) {
  std::string text = fmt::format("{:016x}", seed);
  text.append(reinterpret_cast<const char*>(named.data()), named.size_bytes());
  return hmac(key, text).substr(0, kSignatureBytes);
}

bool is_ticket_for(std::string_view ticket, std::string_view key, uint64_t seed,
                   std::span<const uint64_t> named) {
  return !key.empty() && equal_in_constant_time(ticket, make_ticket(key, seed, named));
}

}  // namespace gangway::ledger
