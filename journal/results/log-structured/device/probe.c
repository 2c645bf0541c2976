// Characterises a capped device. usage: probe DIR CAP_MIB_S SECTION...
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
#define K 1024L
#define M (K*K)
static char *buf; static double cap;
static double now(void){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec+t.tv_nsec/1e9;}
static void until(double t){double d=t-now();if(d>0)usleep(d*1e6);}
typedef struct{double r,rs,w,ws,d,f,t;}S;
static S st(void){S s={0};FILE*f=fopen("/proc/diskstats","r");char l[512],n[64];while(fgets(l,512,f)){double v[17]={0};int a,b;
 sscanf(l,"%d %d %s %lf %lf %lf %lf %lf %lf %lf %lf %lf %lf %lf %lf %lf %lf %lf %lf",&a,&b,n,v,v+1,v+2,v+3,v+4,v+5,v+6,v+7,v+8,v+9,v+10,v+11,v+12,v+13,v+14,v+15);
 if(!strncmp(n,"vd",2)&&strlen(n)==3){s.r+=v[0];s.rs+=v[2];s.w+=v[4];s.ws+=v[6];s.d+=v[11];s.f+=v[15];}}fclose(f);s.t=now();return s;}
static double lat[2000000];static int nl;
static int cmp(const void*a,const void*b){double x=*(double*)a,y=*(double*)b;return x<y?-1:x>y;}
static S s0;static void begin(void){usleep(250000);nl=0;s0=st();}
static void end(const char*name,int n){S s=st();double t=s.t-s0.t;qsort(lat,nl,8,cmp);
 printf("%-38s n/s %6.0f | each: w %5.2f fl %4.2f r %5.2f dis %4.2f wKiB %6.1f | MiB/s w %5.1f r %5.1f | ms p50 %6.2f p99 %6.2f max %6.1f\n",name,n/t,(s.w-s0.w)/n,(s.f-s0.f)/n,(s.r-s0.r)/n,(s.d-s0.d)/n,(s.ws-s0.ws)/2/n,(s.ws-s0.ws)/2048/t,(s.rs-s0.rs)/2048/t,lat[nl/2]*1e3,lat[(int)(nl*.99)]*1e3,lat[nl-1]*1e3);fflush(stdout);}
static void ck(long r){if(r<0){perror("io");exit(1);}}
#define BIG (256*M)
static int big(int fl){int f=open("big",O_RDWR|fl);ck(f);return f;}
static void commits(int direct,int dsync,int kind,long sz,double gap){char name[99];
 sprintf(name,"%s %s %s %ldK%s",direct?"direct":"buffered",dsync?"dsync":"fdatasync",kind==0?"prewritten":kind==1?"fallocated":"append",sz/K,gap?" paced":"");
 int fl=(direct?O_DIRECT:0)|(dsync?O_DSYNC:0),f;
 if(!kind)f=big(fl);else{unlink("t");f=open("t",O_RDWR|O_CREAT|fl,0644);if(kind==1)ck(fallocate(f,0,0,BIG));fsync(f);}
 begin();int n=0;while(now()-s0.t<1.2&&(n+1)*sz<=BIG){until(s0.t+n*gap);double t=now();ck(pwrite(f,buf,sz,n*sz));if(!dsync)ck(fdatasync(f));lat[nl++]=now()-t;n++;}
 end(name,n);close(f);}
static volatile int stop;static long bgsz;static int bgwrite;static double bgrate;
static void*bg(void*a){int f=big(O_DIRECT);char*b=aligned_alloc(2*M,4*M);memset(b,1,4*M);double t=now();for(long i=0;!stop;i++){if(bgrate)until(t+i*bgsz/bgrate);long o=(random()%(BIG/bgsz))*bgsz;ck(bgwrite?pwrite(f,b,bgsz,o):pread(f,b,bgsz,o));}close(f);free(b);return 0;}
// Open loop: latency of bytes arriving evenly, from arrival until synced.
static void load(double share,double gap,int grow,const char*note,double secs){char name[99];sprintf(name,"load %.0f%% every %.0fms %s%s",share*100,gap*1e3,grow?"append":"prewritten",note);
 int f;if(grow){unlink("t");f=open("t",O_RDWR|O_CREAT|O_DIRECT,0644);fsync(f);}else f=big(O_DIRECT);
 begin();double rate=share*cap,last=now();long o=0;int n=0;
 while(last-s0.t<secs){until(last+gap);double t=now();if((t-last)*rate>16*M)t=last+16*M/rate;long sz=((long)((t-last)*rate)+4095)&~4095L;if(!grow&&o+sz>BIG)o=0;
  ck(pwrite(f,buf,sz,o));ck(fdatasync(f));o+=sz;double e=now();for(double a=last;a<t;a+=.0002)lat[nl++]=e-a;last=t;n++;}
 end(name,n);close(f);}
int main(int c,char**v){ck(chdir(v[1]));cap=atof(v[2])*M;buf=aligned_alloc(2*M,32*M);for(long i=0;i<32*M;i++)buf[i]=random();
 if(access("big",F_OK)){int f=open("big",O_RDWR|O_CREAT|O_DIRECT,0644);for(long o=0;o<BIG;o+=4*M)ck(pwrite(f,buf,4*M,o));fsync(f);close(f);}
 for(int a=3;a<c;a++){char*s=v[a],name[99];
 if(!strcmp(s,"size"))for(long z=256*K;z<=16*M;z*=4)for(int w=1;w>=0;w--){int f=big(O_DIRECT);begin();int n=0;while(now()-s0.t<1){double t=now();long o=n*z%BIG;ck(w?pwrite(f,buf,z,o):pread(f,buf,z,o));lat[nl++]=now()-t;n++;}sprintf(name,"direct %s %ldK no sync",w?"write":"read",z/K);end(name,n);close(f);}
 if(!strcmp(s,"commit")){for(int d=1;d>=0;d--)for(int k=0;k<3;k++)for(int y=0;y<2;y++)commits(d,y,k,16*K,0);for(int d=1;d>=0;d--)for(int k=0;k<3;k++)commits(d,0,k,M,.04);}
 if(!strcmp(s,"meta")){int dir=open(".",O_RDONLY),N=20;
  begin();for(int i=0;i<N;i++){double t=now();sprintf(name,"n%d",i);int f=open(name,O_RDWR|O_CREAT,0644);ck(pwrite(f,buf,4*K,0));fdatasync(f);fsync(dir);close(f);lat[nl++]=now()-t;}end("create+4K+fdatasync+dirsync",N);
  for(int i=0;i<N;i++){sprintf(name,"n%d",i);int f=open(name,O_RDWR|O_DIRECT);ck(pwrite(f,buf,8*M,0));close(f);}syncfs(dir);
  begin();for(int i=0;i<N;i++){double t=now();sprintf(name,"n%d",i);int f=open(name,O_RDWR);ck(fallocate(f,FALLOC_FL_PUNCH_HOLE|FALLOC_FL_KEEP_SIZE,2*M,2*M));fsync(f);close(f);lat[nl++]=now()-t;}usleep(200000);end("punch 2M+fsync",N);
  begin();for(int i=0;i<N;i++){double t=now();sprintf(name,"n%d",i);unlink(name);fsync(dir);lat[nl++]=now()-t;}usleep(200000);end("unlink 6M+dirsync",N);
  N=400;for(int r=0;r<2;r++){begin();for(int i=0;i<N;i++){sprintf(name,"n%d",i);int f=open(name,O_RDWR|O_CREAT|O_APPEND,0644);ck(write(f,buf,256*K));close(f);}syncfs(dir);lat[nl++]=now()-s0.t;end(r?"400 files: append 256K, one syncfs":"400 files: create 256K, one syncfs",N);}
  begin();for(int i=0;i<N;i++){sprintf(name,"n%d",i);unlink(name);}syncfs(dir);lat[nl++]=now()-s0.t;usleep(200000);end("400 files: unlink, one syncfs",N);}
 if(!strcmp(s,"read"))for(long z=4*K;z<=M;z*=z==4*K?16:4){int f=big(O_DIRECT);begin();int n=0;while(now()-s0.t<1.5){double t=now();ck(pread(f,buf,z,(random()%(BIG/z))*z));lat[nl++]=now()-t;n++;}sprintf(name,"random read %ldK",z/K);end(name,n);close(f);}
 if(!strcmp(s,"share")){struct{long z;int w;double r;char*n;}t[]={{M,0,0," +1M reads"},{4*K,0,0," +4K reads"},{M,1,0," +1M writes"},{M,1,.45," +45% 1Mw"},{4*M,1,.45," +45% 4Mw"}};
  for(int i=0;i<5;i++){pthread_t p;stop=0;bgsz=t[i].z;bgwrite=t[i].w;bgrate=t[i].r*cap;pthread_create(&p,0,bg,0);load(.45,.02,0,t[i].n,2.5);stop=1;pthread_join(p,0);}}
 if(!strcmp(s,"load")){double sh[]={.5,.8,.9,.95},g[]={.002,.005,.01,.02};for(int i=0;i<4;i++)for(int j=0;j<4;j++)load(sh[i],g[j],0,"",2.5);for(int j=0;j<4;j++)load(.9,g[j],1,"",2.5);load(.5,.04,1,"",2.5);}
 }unlink("t");}
