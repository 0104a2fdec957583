#pragma once

#include "control/drain/open_logs.h"
#include "control/nova/hooks.h"

namespace gangway::control {

// What was asked for one answer. The hosts' lists of domains and the store's roll call are kept by
// `cluster`, and count only if they are no older than `asked`. So with no evidence, a place that
// has a libvirt or a control host is not safe.
struct SafetyEvidence {
  Time asked = Time::max();
  Names off;        // hosts that gave no list, and are known to be off
  Names answering;  // hosts that were confirmed off, but whose addresses answer
  OpenLogs logs;
  NovaTasks nova_tasks;
  Names with_spare_copies;  // or that may have some: see ask_about_spare_copies()
};
Task<SafetyEvidence> gather_evidence(ClusterView& cluster, std::vector<proto::DrainRecord> drains);
Task<SafetyEvidence> ask_libvirts(ClusterView& cluster, Names hosts);  // only that part of it

// Returns why a drain's racks and hosts may not be switched off now, or an empty text if they may.
// Every "safe to switch off" comes from here. The caller must have confirmed the records with the
// store after it gathered the evidence.
std::string why_not_safe(const ClusterView& cluster, const proto::DrainRecord& drain,
                         const SafetyEvidence& evidence);

// The part of that which is about libvirt. Silence is not "no domain".
std::string why_libvirt_is_not_empty(const ClusterView& cluster, const proto::DrainRecord& drain,
                                     const SafetyEvidence& evidence);

// The part of that which is about Nova's own tasks. It completes "it waits for".
std::string awaited_nova_task(const Records& records, const proto::DrainRecord& drain,
                              const SafetyEvidence& evidence);

// The part of that which is about one host that has given no list.
std::string why_silence_matters(const ClusterView& cluster, const std::string& host,
                                const SafetyEvidence& evidence);

// The part of that which is about guests and their images.
std::string why_not_emptied(const Records& records, const proto::DrainRecord& drain);

// An emulated guest's move commits without a source that is cut off, and the ledger then forgets
// its paused copy. So a drain that is about to end asks those sources. It is never safe afterwards
// if one had such a copy, or was silent.
Task<> ask_about_spare_copies(ClusterView& cluster, proto::DrainRecord drain,
                              SafetyEvidence& evidence);
std::string why_spare_copy_may_live(const SafetyEvidence& evidence);

// The domains that are shut off on a drain's hosts, as in api::Drain. What `earlier` has of a host
// stays, unless that host has given its list.
std::vector<std::string> inactive_domains(const ClusterView& cluster,
                                          const proto::DrainRecord& drain,
                                          std::vector<std::string> earlier = {});

}  // namespace gangway::control
