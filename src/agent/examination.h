#pragma once

#include "agent/domains/domains.h"
#include "proto/doctor.pb.h"
#include "rack/member.h"
#include "vault/vault.h"

namespace gangway::agent {

struct Settings;

// The parts of an agent that `gangway doctor` looks at.
struct ExaminedParts {
  const Settings& settings;
  rack::Member& member;
  const vault::Vault& vault;
  const LocalGuests& guests;
  Domains* domains;  // null on a host without libvirt
};

// Finds what this host lacks for a drain. It changes nothing, and costs the guests nothing. Loop
// only.
Task<proto::ExaminedHost> examine(ExaminedParts parts, proto::ExamineRack question);

}  // namespace gangway::agent
