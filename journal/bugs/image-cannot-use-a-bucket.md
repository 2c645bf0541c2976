# The container image could use no bucket

Status: fixed, other

Found by a tester. The image had no certificate authorities, and the client for object stores demands them even for plain HTTP.

**Fix.** The image has Mozilla's list, and the Debian package depends on `ca-certificates`.

**Test.** `the_image_is_given_the_public_authorities`. No test runs the image, since that takes a container engine.
