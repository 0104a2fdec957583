// Loads a guest's device state at its destination, so that its memory is the source's both before
// and after. Loop only.
#pragma once

#include "guest/tracking/memory_verifier.h"
#include "transfer/page_receiver.h"

namespace gangway::move {

constexpr const char* kFullChannelAdvice =
    "QEMU does that if a channel has data that the host has not read; let the channel's reader "
    "catch up, or stop its writer";

// Call it once all pages have arrived, after MemoryVerifier::check_before_loading(). It repairs
// the pages that have gone bad, and then loads the state.
//
// A device that writes to memory as it is loaded has gone on, and no longer fits the old page. So
// that page is not repaired. The result then says why the move must be aborted, and is otherwise
// empty. Throws Error if anything fails.
Task<std::string> load_onto_checked_memory(guest::LocalGuest& guest,
                                           guest::MemoryVerifier& verifier,
                                           transfer::PageReceiver& pages,
                                           const std::string& device_state);

// Whether two versions of a page differ only as KVM's wall clock does when it is set again.
bool differs_only_in_wall_clock(Bytes before, Bytes after);

}  // namespace gangway::move
