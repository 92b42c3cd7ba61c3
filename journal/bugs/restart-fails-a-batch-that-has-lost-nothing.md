# A restart failed a batch that had lost nothing

**Found by** a tester of the clients. It shows on f13bc70f too.

**How it showed.** A daemon was killed while `tarn batch` waited for the store. The heir saved everything, but the batch gave 125, and told its user to repeat the command.

**Cause.** An heir failed the request that ends a batch, like any change that may have been carried out.

**Fix.** It is carried out again, since it only waits and reports.

**What is left.** A kill between the last check and its reply still gives 125, since the batch is gone by then.

**Cost.** None.

**Test.** `restart-fails-a-batch-that-has-lost-nothing`.
