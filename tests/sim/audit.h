// The promises that are not checked where guests resume (outside/guests.cc) or where bytes cross an
// uplink (outside/wire.cc).
#pragma once

#include "proto/api.pb.h"
#include "sim/world.h"

namespace gangway::sim {

// From now on checks each write to the ledger: that an outcome never changes, and that an image is
// on its disks before its commit is.
void audit_the_ledger();

// Why the cluster is not yet as it must become once faults stop; empty if it is.
std::string unfinished_business();

// For a drain that has just said that its racks may be switched off.
void audit_drained(const api::Drain& drain);

// Compares a finished drain's count of resends with the hosts' logs of arrivals.
void audit_resends(const api::Drain& drain, Time began, bool undisturbed);

}  // namespace gangway::sim
