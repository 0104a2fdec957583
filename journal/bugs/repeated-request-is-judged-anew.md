# A repeated request is refused, or is carried out again
Cause: answers. State: fixed.

**Found by.** An independent check of clients' requests.
**How it showed.** A repeat got 404 or 409 once its guest or place had changed. The repeat of a request that had joined a move undid a newer move. An id with another destination got 200.
**What caused it.** The id was looked up after the request had been checked, and only the guests were compared. A request that joined a move wrote nothing.
**The fix.** The id is looked up first, by what the request names. A request that joins a move leaves an event.
**The test.** `tests/defects/answers/repeated_request_is_refused_although_it_worked.py`, `tests/defects/answers/request_id_of_a_move_ignores_its_place.py`, `tests/defects/answers/repeat_of_a_joined_move_moves_its_guest_again.py`
