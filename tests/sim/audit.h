// The promises that are not checked where guests resume (fakes/guests.cc) or where bytes cross an
// uplink (fakes/wire.cc).
#pragma once

#include "proto/api.pb.h"
#include "sim/world.h"

namespace gangway::sim {

// From now on checks each write to the ledger: that an outcome never changes, that an image is on
// its disks before its commit is, that a group's rules hold, and that a drained rack stays empty.
void audit_the_ledger();

// Why the cluster is not yet as it must become once faults stop; empty if it is.
std::string unfinished_business();

// For a drain that has just said that its racks may be switched off.
void audit_drained(const api::Drain& drain);

// For what a client has been told of a drain: it must show all that was in the store by `since`.
void audit_freshness(const api::Drain& answer, Time since);

// Compares a finished drain's count of resends with the hosts' logs of arrivals.
void audit_resends(const api::Drain& drain, Time began, bool undisturbed);

}  // namespace gangway::sim
