#pragma once

#include "proto/api.pb.h"
#include "sim/fakes/libvirt.h"

namespace gangway::sim {

// Drains libvirt's domains while hosts fail, and while an administrator uses virsh on them.
void run_domain_workload(uint64_t seed);

// Its parts that other workloads use too. The domains are made between the first two.
void add_libvirt_hosts(int in_each_rack);  // of r1, r2 and r3; and the control hosts
void start_domain_cluster();               // with the audits
// The result is filled in once the drain has finished.
std::shared_ptr<const api::Drain> drain_domains(const std::string& rack,
                                                const std::string& to = "");
std::shared_ptr<const api::Drain> drain_domain_racks(const std::vector<std::string>& racks,
                                                     const std::string& to,
                                                     std::optional<Duration> max_pause = {});
void migrate_with_virsh(Domain& domain, Qemu& from, Machine& to);  // if libvirt would allow it
// `vm list` may advise a `vm settle`. Returns the host to name in it, or an empty text.
std::string host_advised_for(const api::Vm& vm);
void try_to_start(const std::string& uuid, Domain& domain);
void await_calm(void (*meanwhile)() = nullptr);

}  // namespace gangway::sim
