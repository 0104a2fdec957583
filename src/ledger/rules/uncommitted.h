// The rules for a move between its handover and its commit, as pure functions.
//
// The handover gives the guest to the destination, which resumes it. The record then has
// `uncommitted`, and its `image` is the new one, which no host has synced yet. The move ends when
// `uncommitted` is cleared, and the same transaction writes its outcome:
//
//   COMMITTED  `copies` hosts have synced the image, and the source's check is over. A domain has
//   no
//              image: its destination reports its arrival instead.
//   ABORTED    the destination's instance was lost first, the guest was deleted, or the image
//              can no longer be saved. The guest has its previous image again.
//
// Until then the record names the source's paused instance too, so the source keeps it.
#pragma once

#include "ledger/rules/guests.h"

namespace gangway::ledger {

// ---- Reading a record.

bool is_uncommitted(const proto::GuestRecord& guest, uint64_t move);
bool is_record_of(const proto::GuestRecord& guest, uint64_t move);  // open or uncommitted
// Whether the source's copy of a domain may still be needed; see proto::UncommittedMove.
bool awaits_arrival(const proto::GuestRecord& guest);
// Whether the image of the uncommitted move has all its replicas.
bool is_saved(const proto::GuestRecord& guest);
// The image of the guest's last commit, or null.
const proto::Image* committed_image(const proto::GuestRecord& guest);
// Every image that hosts must keep for the guest: at most the new one and the previous one.
std::vector<const proto::Image*> images_of(const proto::GuestRecord& guest);
// The same assignments with one record for each image, in its `image`.
proto::HostAssignments one_record_per_image(proto::HostAssignments assignments);
// Whether the host owns the guest and may read its image without holding a replica: it has written
// that image, or must restore it. To own a guest is not enough, since a destination can keep the
// guest and give up the new image, and would then get the previous one.
bool is_owner_who_may_read(const proto::GuestRecord& guest, const std::string& host);
// Whether the host may read the record's `image`. Any other host has no use for its frames.
bool has_part_in_image(const proto::GuestRecord& guest, const std::string& host);
// Hides each of an uncommitted move's two images from a host that has no part in that image.
// Without such a move, it hides the image's key.
void hide_others_images(proto::GuestRecord& guest, const std::string& host);

// ---- Changes.

// The part of apply() for ImageSynced, ImageLost and SourceChecked.
Effect apply_to_uncommitted(const proto::GuestRecord& guest, const proto::ChangeGuest& change,
                            const RequestContext& in);

// The part of apply() for what the owner reports in the boot in which it took the guest:
// RESUMED, NEVER_RAN or DIED_ON_ARRIVAL.
Effect end_arrival(proto::GuestRecord guest, const proto::ChangeGuest::Report& report,
                   int64_t unix_ms);

// Corrects the pause in the source's statistics by what the destination has reported.
void include_hold_in_pause(proto::MoveRecord& move);

// For all that follow, the guest must have an uncommitted move.

// Writes `guest`, and commits its move if nothing is missing. This is the only way to COMMITTED.
Effect commit_if_ready(proto::GuestRecord guest, int64_t unix_ms);

// For an emulated guest that is known to have run at its destination, or to be lost there.
Effect end_wait_for_resume(proto::GuestRecord guest, int64_t unix_ms);

// Ends the destination's own attempt to save the image. The hosts in `synced` now hold the image,
// and the other hosts in `replicas` are told to repair their replicas. A second call does nothing.
Effect end_first_sync(const proto::GuestRecord& guest, const std::vector<std::string>& synced,
                      int64_t unix_ms);

// Records how the source's check ended. Nothing, the second time.
Effect end_source_check(const proto::GuestRecord& guest, proto::MoveRecord::SourceCheck check,
                        int64_t unix_ms);

// Aborts the move, and gives up its image and the source's instance. The guest stays where it is.
Effect abort_uncommitted(const proto::GuestRecord& guest, proto::MoveRecord::AbortCause abort_cause,
                         const std::string& reason, int64_t unix_ms);

// Aborts the move, and lets the source's paused instance run again. That restores the guest to its
// state at the pause, so its image must be restorable, or it must never have run since. The rule of
// recover() applies.
Effect return_to_source(const proto::GuestRecord& guest, const std::string& reason,
                        int64_t unix_ms);

// The same for a guest whose new instance has ended and never ran. Nothing is lost, so the move is
// recorded as one that was aborted before its handover.
Effect undo_handover(const proto::GuestRecord& guest, const std::string& why, int64_t unix_ms);

// Aborts a domain's move, and leaves the domain at its source, shut off. It may have run at the
// destination, so the source's paused instance must not. Nothing, for any other guest.
Effect return_shut_off(const proto::GuestRecord& guest, const std::string& why, int64_t unix_ms);

}  // namespace gangway::ledger
