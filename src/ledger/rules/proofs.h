// Three facts that the ledger and the hosts can check without a record: who writes a log, that the
// coordinator ordered a move, and that a source named a page to a destination. Any thread.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "proto/ledger.pb.h"
#include "proto/rack.pb.h"

namespace gangway::ledger {

// A log's id names its writer: half of it is a hash of the gang and the writer's name, and half is
// random. A host cannot choose its name, so it cannot pass for the writer of another host's log.
uint64_t new_log_id(std::string_view gang, std::string_view writer);
bool is_log_of(uint64_t log, std::string_view gang, std::string_view writer);

// An order passes through a rack's leader and the source, and either may be hostile. So the
// coordinator signs it with the drain's `order_key`, which no host is ever told.
std::string new_order_key();
void sign_order(const proto::DrainRecord& drain, proto::MoveOrder& order);
// Whether an order with that signature named this very move, of this guest from this source.
bool is_ordered(const proto::DrainRecord& drain, const std::string& guest,
                const std::string& source, const proto::ChangeGuest::OpenMove& move);

// Any host of a rack can learn or guess fingerprints, so a holder serves a page only against a
// ticket: a MAC by the source over a list of fingerprints that it sent to the destination. Each
// destination has one key in each drain. Its sources and its neighbours are told that key, and the
// destination itself never is. The key is of no use to the others, since only the destination's
// certificate can present its tickets.
std::string derive_ticket_key(const proto::DrainRecord& drain, std::string_view destination);
// Adds an isolated tenant's secret to the terms that a host is told: see dedup/tenant_secrets.h.
void tell_tenant_secret(const proto::DrainRecord& drain, const std::string& dedup_domain,
                        proto::Gang& terms);
std::string make_ticket(std::string_view key, uint64_t seed, std::span<const uint64_t> named);
// Whether the ticket is for that seed and that list. False if the key is empty.
bool is_ticket_for(std::string_view ticket, std::string_view key, uint64_t seed,
                   std::span<const uint64_t> named);

}  // namespace gangway::ledger
