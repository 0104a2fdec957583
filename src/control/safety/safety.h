#pragma once

#include "control/fleet/roll_call.h"
#include "control/nova/hooks.h"
#include "control/safety/open_logs.h"

namespace gangway::control {

// What was asked for one answer. The store's roll call is kept by `cluster`, and counts only if it
// is no older than the survey. So with no evidence, a place that has a libvirt or a control host is
// not safe.
struct SafetyEvidence {
  HostSurvey survey;
  RollCall processes;
  Names unanswered;  // hosts that were in touch, but are missing from `processes`
  OpenLogs logs;
  NovaTasks nova_tasks;
  Names with_spare_copies;  // or that may have some
};
Task<SafetyEvidence> gather_evidence(ClusterView& cluster, std::vector<proto::DrainRecord> drains);
Task<SafetyEvidence> ask_libvirts(ClusterView& cluster, Names hosts);  // only what they run

// Returns why a drain's racks and hosts may not be switched off now, or an empty text if they may.
// Every "safe to switch off" comes from here. The caller must have confirmed the records with the
// store after it gathered the evidence. The domains in `stopping` count as if they had stopped.
std::string why_not_safe(const ClusterView& cluster, const proto::DrainRecord& drain,
                         const SafetyEvidence& evidence, const Names& stopping = {});

// The part of that which is about what the hosts run. Silence is not "nothing".
std::string why_hosts_are_in_use(const ClusterView& cluster, const proto::DrainRecord& drain,
                                 const SafetyEvidence& evidence, const Names& stopping = {});

// The part of that which is about one host's QEMUs, of which `expected` are accounted for.
std::string why_qemu_matters(const std::string& host, const SafetyEvidence& evidence,
                             size_t expected);

// The part of that which is about Nova's own tasks. It completes "it waits for".
std::string awaited_nova_task(const Records& records, const proto::DrainRecord& drain,
                              const SafetyEvidence& evidence);

// The part of that which is about one host that has given no list.
std::string why_silence_matters(const ClusterView& cluster, const std::string& host,
                                const SafetyEvidence& evidence);

// The part of that which is about guests and their images.
std::string why_not_emptied(const Records& records, const proto::DrainRecord& drain,
                            const Names& stopping = {});

}  // namespace gangway::control
