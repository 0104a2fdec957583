// Lets the coordinator ask every host about a domain, though any of them, and the leader that
// relays the question, may be hostile. Any thread.
//
// Whoever knows a domain's UUID can claim to run it. So a question has only its *alias*, from which
// the UUID cannot be learnt, and a host that says "it runs here" must show that it knows the UUID.
// Each host also signs what it has found, with a key from its record, so that its leader cannot
// hide a copy.
#pragma once

#include <string>
#include <vector>

#include "proto/domains.pb.h"
#include "proto/ledger.pb.h"

namespace gangway::ledger {

std::string alias_of(std::string_view uuid);

// For a host. Puts these UUIDs in place of their aliases, and kUnknownUuid in place of any other.
inline constexpr char kUnknownUuid[] = "unknown";
proto::AskLibvirt with_uuids(proto::AskLibvirt question, const std::vector<std::string>& known);

// For a host, once `answer` is complete. `uuids` is what with_uuids() has made of `question`.
void sign_answer(const proto::AskLibvirt& question, const proto::AskLibvirt& uuids,
                 const std::string& host, std::string_view key, proto::LibvirtAnswer& answer);

// For the coordinator, which has asked for these UUIDs. Returns false if the answer is not that
// host's own. Otherwise it removes from `running` and `defined` what it has not shown to know.
bool check_answer(const proto::AskLibvirt& question, const std::vector<std::string>& uuids,
                  const proto::HostRecord& host, proto::LibvirtAnswer& answer);

}  // namespace gangway::ledger
