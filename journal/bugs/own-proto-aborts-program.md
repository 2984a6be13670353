# A program with its own `proto/common.proto` aborted before `main`

**Found by** an independent test of the clients.

**How it showed.** A C++ trainer that linked the library ended with "File already exists in database: proto/common.proto".

**Cause.** Protobuf keeps one table of files for the process, and ours had no prefix. Hiding the library's symbols doesn't hide that.

**Fix.** The files are compiled under the names `headwater/proto/*.proto`. The lite runtime has no such table, but the tests print messages as text.

**Test.** `test_a_program_may_have_protobuf_files_of_any_usual_name`.

**Cost.** None. Nothing changes on the wire or on disk.
